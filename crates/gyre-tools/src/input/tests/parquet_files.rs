//! Parquet files.

use std::sync::Arc;

use parquet::basic::Compression;
use parquet::column::writer::{ColumnWriter, ColumnWriterImpl};
use parquet::data_type::DataType;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use super::{EdgeListArgs, read_bytes, select_columns};

const INTEGER_FIELDS: &str = "optional int64 source; optional int64 target;";
const DECIMAL_FIELD: &str = "fixed_len_byte_array(16) target (DECIMAL(38,2))";

fn write_column<T: DataType>(
    writer: &mut ColumnWriterImpl<T>,
    texts: &[&str],
    parse: fn(&str) -> T::T,
) {
    let levels = Vec::from_iter(texts.iter().map(|&text| i16::from(text != "null")));
    let values = Vec::from_iter(
        texts
            .iter()
            .copied()
            .filter(|&text| text != "null")
            .map(parse),
    );
    writer
        .write_batch(&values, Some(&levels), Some(&vec![0; texts.len()]))
        .unwrap();
}

/// Encodes `row_groups`, in which whitespace separates rows and commas separate values.
fn encode_compressed(fields: &str, row_groups: &[&str], compression: Compression) -> Vec<u8> {
    use ColumnWriter::*;
    let schema = Arc::new(parse_message_type(&format!("message table {{ {fields} }}")).unwrap());
    let properties = WriterProperties::builder()
        .set_compression(compression)
        .build();
    let mut file = SerializedFileWriter::new(Vec::new(), schema, properties.into()).unwrap();
    for rows in row_groups {
        let mut rows = Vec::from_iter(rows.split_whitespace().map(|row| row.split(',')));
        let mut group = file.next_row_group().unwrap();
        while let Some(mut column) = group.next_column().unwrap() {
            let texts = &Vec::from_iter(rows.iter_mut().map(|values| values.next().unwrap()));
            match column.untyped() {
                Int32ColumnWriter(writer) => {
                    write_column(writer, texts, |text| text.parse().unwrap())
                }
                Int64ColumnWriter(writer) => {
                    write_column(writer, texts, |text| text.parse().unwrap())
                }
                FloatColumnWriter(writer) => {
                    write_column(writer, texts, |text| text.parse().unwrap())
                }
                DoubleColumnWriter(writer) => {
                    write_column(writer, texts, |text| text.parse().unwrap())
                }
                ByteArrayColumnWriter(writer) => write_column(writer, texts, |text| text.into()),
                FixedLenByteArrayColumnWriter(writer) => write_column(writer, texts, |text| {
                    text.parse::<i128>().unwrap().to_be_bytes().to_vec().into()
                }),
                _ => panic!("unsupported type in {fields}"),
            }
            column.close().unwrap();
        }
        group.close().unwrap();
    }
    file.into_inner().unwrap()
}

pub(super) fn encode_parquet(fields: &str, row_groups: &[&str]) -> Vec<u8> {
    encode_compressed(fields, row_groups, Compression::UNCOMPRESSED)
}

fn read_parquet(fields: &str, row_groups: &[&str]) -> Result<Vec<(u64, u64)>, String> {
    read_bytes(
        &encode_parquet(fields, row_groups),
        &EdgeListArgs::default(),
    )
}

fn read_target(field: &str, stored_value: &str) -> Result<u64, String> {
    let fields = format!("required int32 source; optional {field};");
    read_parquet(&fields, &[&format!("1,{stored_value}")]).map(|edges| edges[0].1)
}

#[test]
fn each_id_type_is_read_exactly() {
    for (field, stored_value, expected_id) in [
        ("int64 target", "9223372036854775807", u64::MAX / 2),
        ("int64 target (INTEGER(64,false))", "-1", u64::MAX),
        ("int64 target (UINT_64)", "-1", u64::MAX),
        ("int32 target (UINT_32)", "-1", u32::MAX.into()),
        ("int32 target (DECIMAL(9,2))", "4200", 42),
        (DECIMAL_FIELD, "1844674407370955161500", u64::MAX),
        ("binary target (STRING)", "18446744073709551615", u64::MAX),
        ("double target", "9007199254740991", (1 << 53) - 1),
        ("float target", "16777215", (1 << 24) - 1),
    ] {
        assert_eq!(read_target(field, stored_value), Ok(expected_id), "{field}");
    }
}

#[test]
fn values_that_are_not_exact_ids_are_refused() {
    for (field, stored_value, expected_cause) in [
        ("int64 target", "-1", "got -1"),
        ("int32 target", "-1", "got -1"),
        ("int64 target", "null", "got null"),
        (DECIMAL_FIELD, "-100", "got -100e-2"),
        (DECIMAL_FIELD, "150", "got 150e-2"),
        (DECIMAL_FIELD, "1844674407370955161600", "got 1844"),
        ("binary target (STRING)", "alice", "got \"alice\""),
        ("double target", "9007199254740992", "rounds ids from 2^53"),
        ("float target", "16777216", "rounds ids from 2^24"),
        ("double target", "1.5", "got 1.5"),
        ("double target", "-2", "got -2.0"),
        ("double target", "NaN", "got NaN"),
        (
            "int64 target (TIMESTAMP(NANOS,true))",
            "5",
            "type TIMESTAMP",
        ),
        ("int32 target (DATE)", "5", "type DATE"),
        ("int64 target", "1234567890123450000", "--accept-round-ids"),
    ] {
        let error = read_target(field, stored_value).unwrap_err();
        assert!(error.contains(expected_cause), "{field}: {error}");
    }
}

#[test]
fn columns_follow_the_rule_for_text() {
    for (columns, row, expected_edge) in [
        ("int64 id, int64 DST, int64 src_id", "1,2,3", Some((3, 2))),
        ("int64 a, int64 b, double weight", "1,2,0.5", Some((1, 2))),
        ("int64 a, int64 b, int32 day (DATE)", "1,2,3", Some((1, 2))),
        (
            "int64 a, int64 b, int64 __index_level_0__",
            "1,2,3",
            Some((1, 2)),
        ),
        ("int64 a, int64 __index_level_0__", "1,2", None),
        ("int64 a, int64 b, int64 c", "1,2,3", None),
        ("int64 a, int64 b, binary c (STRING)", "1,2,3", None),
        ("int64 user, int64 followed_by", "1,2", None),
    ] {
        let fields = format!("optional {};", columns.replace(", ", "; optional "));
        let content = encode_parquet(&fields, &[row]);
        let result = read_bytes(&content, &EdgeListArgs::default());
        match expected_edge {
            Some(edge) => assert_eq!(result, Ok(vec![edge]), "{columns}"),
            None => assert!(result.unwrap_err().contains("--source-column"), "{columns}"),
        }
        assert_eq!(
            read_bytes(&content, &select_columns("2", "1")),
            Ok(vec![(2, 1)])
        );
    }
    let error = read_parquet("required int64 source; repeated int64 target;", &["1,2"]);
    assert!(error.unwrap_err().contains("type LIST"));
}

#[test]
fn edge_type_column_gives_the_direction() {
    let fields = format!("{INTEGER_FIELDS} optional binary Type (STRING);");
    let edges = read_parquet(&fields, &["1,2,null 3,4,Undirected 5,6,Directed"]);
    assert_eq!(edges, Ok(vec![(1, 2), (3, 4), (4, 3), (5, 6)]));
}

#[test]
fn rows_and_their_numbers_survive_row_groups_and_codecs() {
    let expected_edges = Vec::from_iter((0..70_000).map(|source| (source, source % 7)));
    let format_rows = |edges: &[(u64, u64)]| {
        String::from_iter(
            edges
                .iter()
                .map(|(source, target)| format!("{source},{target} ")),
        )
    };
    let (first, second) = (
        format_rows(&expected_edges[..40_000]),
        format_rows(&expected_edges[40_000..]),
    );
    for compression in [
        Compression::SNAPPY,
        Compression::LZ4,
        Compression::LZ4_RAW,
        Compression::GZIP(Default::default()),
        Compression::ZSTD(Default::default()),
    ] {
        let content = encode_compressed(INTEGER_FIELDS, &[&first, "", &second], compression);
        assert!(read_bytes(&content, &EdgeListArgs::default()).unwrap() == expected_edges);
    }
    let error = read_parquet(INTEGER_FIELDS, &[&first, &second, "1,2 null,3 4,5"]).unwrap_err();
    assert!(error.starts_with(": row 70002: source"), "{error}");
}

#[test]
fn truncated_file_is_refused() {
    let content = encode_parquet(INTEGER_FIELDS, &["1,2 3,4"]);
    for length in 1..content.len() {
        assert!(
            read_bytes(&content[..length], &EdgeListArgs::default()).is_err(),
            "{length}"
        );
    }
}
