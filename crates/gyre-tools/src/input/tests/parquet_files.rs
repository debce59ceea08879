//! Parquet files.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::process::Command;
use std::sync::Arc;

use parquet::basic::Compression;
use parquet::column::writer::{ColumnWriter, ColumnWriterImpl};
use parquet::data_type::{ByteArrayType, DataType, Int64Type};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use super::ambiguity::assert_refused;
use super::{EdgeListArgs, InputSource, Table, create_file, read_bytes, select_columns};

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
fn encode_with_properties(
    fields: &str,
    row_groups: &[&str],
    properties: WriterProperties,
) -> Vec<u8> {
    use ColumnWriter::*;
    let schema = Arc::new(parse_message_type(&format!("message table {{ {fields} }}")).unwrap());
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
                BoolColumnWriter(writer) => write_column(writer, texts, |text| text == "true"),
                _ => panic!("unsupported type in {fields}"),
            }
            column.close().unwrap();
        }
        group.close().unwrap();
    }
    file.into_inner().unwrap()
}

pub(super) fn encode_parquet(fields: &str, row_groups: &[&str]) -> Vec<u8> {
    encode_with_properties(fields, row_groups, WriterProperties::default())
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
        Compression::BROTLI(Default::default()),
        Compression::LZ4,
        Compression::LZ4_RAW,
        Compression::GZIP(Default::default()),
        Compression::ZSTD(Default::default()),
    ] {
        let properties = WriterProperties::builder()
            .set_compression(compression)
            .build();
        let content = encode_with_properties(INTEGER_FIELDS, &[&first, "", &second], properties);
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

/// Encodes the row `1,2` under the integer columns `names`, with pandas' description of an `index`.
fn encode_frame(names: &[&str], index: &str) -> Vec<u8> {
    let entry = KeyValue::new("pandas".into(), format!(r#"{{"index_columns":[{index}]}}"#));
    let properties = WriterProperties::builder().set_key_value_metadata(Some(vec![entry]));
    let fields = String::from_iter(names.iter().map(|name| format!("optional int64 {name};")));
    encode_with_properties(&fields, &["1,2"], properties.build())
}

#[test]
fn pandas_index_is_a_column() {
    let format_range = |name, start| {
        format!(r#"{{"kind":"range","name":{name},"start":{start},"stop":9,"step":1}}"#)
    };
    let args = EdgeListArgs::default();
    let read_frame = |names: &[&str], index: &str| read_bytes(&encode_frame(names, index), &args);
    assert_refused(
        read_frame(&["member", "user_id"], "\"user_id\""),
        &["pandas index"],
    );
    assert_refused(
        read_frame(&["a", "b"], &format_range("\"user_id\"", 1)),
        &["reset_index"],
    );
    assert_eq!(
        read_frame(&["target", "source"], "\"source\""),
        Ok(vec![(2, 1)])
    );
    assert_eq!(read_frame(&["a", "b"], "\"a\",\"b\""), Ok(vec![(1, 2)]));
    assert_eq!(
        read_frame(&["a", "b"], &format_range("null", 5)),
        Ok(vec![(1, 2)])
    );
    for (names, index, is_accepted) in [
        (
            &["followers", "__index_level_0__"][..],
            "\"__index_level_0__\"",
            false,
        ),
        (&["followers"], &format_range("null", 5), false),
        (&["followers"], &format_range("null", 0), true),
        (&["uid", "__index_level_0__"], "\"__index_level_0__\"", true),
    ] {
        let file = create_file(encode_frame(names, index));
        let table = Table::open_seeds(InputSource::open(file.path()).unwrap(), &args);
        assert_eq!(table.is_ok(), is_accepted, "{names:?} {index}");
    }
}

#[test]
fn type_column_of_other_events_is_refused() {
    for (field, rows, expected_cause) in [
        (
            "binary type (STRING)",
            "1,2,follow 3,4,unfollow",
            "row 2: \"unfollow\"",
        ),
        ("int32 op", "1,2,1 3,4,-1", "row 1: \"1\" in column 3"),
        ("int32 direction (DATE)", "1,2,1", "holds no words"),
    ] {
        let fields = format!("{INTEGER_FIELDS} optional {field};");
        assert_refused(read_parquet(&fields, &[rows]), &[expected_cause]);
    }
}

#[test]
fn concatenated_files_are_refused() {
    let fields = format!("{INTEGER_FIELDS} optional binary note (STRING);");
    let first = encode_parquet(&fields, &["1,2,a"]);
    let long_row = format!("1,2,{}", "a".repeat(10_000));
    for row_groups in [&["1,2,b"][..], &[&long_row], &[]] {
        for first in [&first[..], &first[..first.len() - 20]] {
            let content = [first, &encode_parquet(&fields, row_groups)].concat();
            let file = create_file(content);
            let source = InputSource::open(file.path()).unwrap();
            let error = Table::open_edges(source, &EdgeListArgs::default())
                .map(drop)
                .unwrap_err();
            let expected_cause = format!("another file starts at byte {}", first.len());
            assert!(format!("{error:#}").contains(&expected_cause), "{error:#}");
        }
    }
}

#[test]
fn signature_is_awaited_in_a_pipe() {
    let content = encode_parquet(INTEGER_FIELDS, &["1,2"]);
    let (reader, mut writer) = std::io::pipe().unwrap();
    let write_chunks = std::thread::spawn(move || {
        for chunk in [&content[..2], &content[2..4], &content[4..]] {
            // Each read must return one chunk.
            while rustix::io::ioctl_fionread(&writer).unwrap() > 0 {
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
            writer.write_all(chunk).unwrap();
        }
    });
    let source = InputSource::new("pipe".to_owned(), OwnedFd::from(reader).into());
    let table = Table::open_edges(source, &EdgeListArgs::default()).unwrap();
    assert_eq!(table.read_events().flat_map(Result::unwrap).count(), 1);
    write_chunks.join().unwrap();
}

/// Returns the result of reading a file in which the target `0x5150` has become `changed_id`.
fn read_changed_id(changed_id: u64) -> Result<Vec<(u64, u64)>, String> {
    let mut content = encode_parquet(INTEGER_FIELDS, &["1,20000 2,20816 3,30000"]);
    let offset = memchr::memmem::find(&content, &0x5150_u64.to_le_bytes()).unwrap();
    content[offset..offset + 8].copy_from_slice(&changed_id.to_le_bytes());
    read_bytes(&content, &EdgeListArgs::default())
}

#[test]
fn changed_id_outside_the_statistics_is_refused() {
    assert_refused(read_changed_id(0x1_5150), &["cannot read"]);
}

#[test]
fn text_that_takes_the_length_of_the_next_value_is_refused() {
    let fields = "required int32 source; required binary target (STRING);";
    let properties = WriterProperties::builder().set_dictionary_enabled(false);
    let mut content = encode_with_properties(fields, &["1,0 1,2 3,4"], properties.build());
    let offset = memchr::memmem::find(&content, b"\x01\0\0\x002\x01\0\0\x004").unwrap();
    content[offset] = 4;
    let result = read_bytes(&content, &select_columns("1", "2"));
    assert_refused(result, &["cannot read"]);
}

/// So no reader can refuse the changed file below and load every valid one.
#[test]
fn flipped_bit_of_an_id_gives_the_valid_file_of_another_id() {
    let [content, other_content] = [0x5150, 0x5151]
        .map(|id| encode_parquet(INTEGER_FIELDS, &[&format!("1,20000 2,{id} 3,30000")]));
    let differences = content
        .iter()
        .zip(&other_content)
        .map(|(a, b)| (a ^ b).count_ones());
    assert_eq!(
        (differences.sum::<u32>(), content.len()),
        (1, other_content.len())
    );
}

/// A known issue: without page checksums, the changed file is a valid one.
#[test]
#[should_panic(expected = "the changed id was loaded")]
fn changed_id_within_the_statistics_is_refused() {
    assert!(
        read_changed_id(0x5151).is_err(),
        "the changed id was loaded"
    );
}

#[test]
fn removal_in_any_text_column_and_row_is_refused() {
    let fields = format!("{INTEGER_FIELDS} optional binary kind (STRING);");
    let follows = "1,2,follow 3,4,null ".repeat(20_000);
    assert_eq!(read_parquet(&fields, &[&follows]).unwrap().len(), 40_000);
    assert_refused(
        read_parquet(&fields, &[&follows, "1,2,unfollow"]),
        &["row 40001: \"unfollow\" in column 3"],
    );
}

#[test]
fn pandas_metadata_may_have_non_finite_numbers() {
    let read_frame = |names: &[&str]| {
        // The brackets end the list of indexes, so that attributes can follow.
        let index = r#""NaN"],"attrs":["\"\\",NaN,Infinity,-Infinity"#;
        read_bytes(&encode_frame(names, index), &EdgeListArgs::default())
    };
    assert_eq!(read_frame(&["source", "target"]), Ok(vec![(1, 2)]));
    assert_refused(read_frame(&["a", "NaN"]), &["is a pandas index"]);
}

#[test]
fn unused_text_may_have_another_codec() {
    let fields = format!("{INTEGER_FIELDS} optional binary note (STRING);");
    let read_rows = |rows| {
        let properties = WriterProperties::builder()
            .set_column_compression("note".into(), Compression::BROTLI(Default::default()));
        let content = encode_with_properties(&fields, &[rows], properties.build());
        read_bytes(&content, &EdgeListArgs::default())
    };
    assert_eq!(read_rows("1,2,a"), Ok(vec![(1, 2)]));
    assert_refused(read_rows("1,2,a 3,4,unfollow"), &["row 2: \"unfollow\""]);
}

#[test]
fn direction_in_other_text_is_compared_with_its_own_row() {
    let text_fields = ["Type", "a", "b"].map(|name| format!("optional binary {name} (STRING);"));
    let fields = format!("{INTEGER_FIELDS} {}", text_fields.concat());
    let rows = "1,2,Directed,x,Undirected 1,2,null,x,x 1,2,Directed,Undirected,null ".repeat(50);
    assert_eq!(read_parquet(&fields, &[&rows]).unwrap().len(), 150);
    assert_refused(
        read_parquet(&fields, &[&format!("{rows} 1,2,null,x,Undirected")]),
        &["row 151: \"Undirected\" in column 5"],
    );
}

/// Encodes `row_count` rows `1,2` with a text of 60 KB each, in pages of about 1 MB.
fn encode_long_texts(name: &str, row_count: usize) -> Vec<u8> {
    let message = format!(
        "message table {{ required int64 source; required int64 target; required binary {name} (STRING); }}"
    );
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_dictionary_enabled(false)
        .set_write_batch_size(16);
    let schema = parse_message_type(&message).unwrap().into();
    let mut file =
        SerializedFileWriter::new(Vec::new(), schema, properties.build().into()).unwrap();
    let mut group = file.next_row_group().unwrap();
    for id in [1, 2] {
        let mut column = group.next_column().unwrap().unwrap();
        let writer = column.typed::<Int64Type>();
        writer
            .write_batch(&vec![id; row_count], None, None)
            .unwrap();
        column.close().unwrap();
    }
    let mut column = group.next_column().unwrap().unwrap();
    let texts = vec![vec![b'a'; 60_000].into(); row_count];
    let writer = column.typed::<ByteArrayType>();
    writer.write_batch(&texts, None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    file.into_inner().unwrap()
}

/// It runs in a process of its own, because the peak includes the memory of concurrent tests.
#[test]
fn unused_text_of_a_block_is_not_in_memory_at_once() {
    const PATH_VARIABLE: &str = "GYRE_TEST_LONG_TEXT_FILE";
    const NAME_VARIABLE: &str = "GYRE_TEST_LONG_TEXT_COLUMN";
    const ROW_COUNT: usize = 4000;
    let Some(path) = std::env::var_os(PATH_VARIABLE) else {
        for name in ["note", "event"] {
            let file = create_file(encode_long_texts(name, ROW_COUNT));
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.arg("unused_text_of_a_block_is_not_in_memory_at_once");
            command.env(NAME_VARIABLE, name);
            let output = command.env(PATH_VARIABLE, file.path()).output().unwrap();
            let report = String::from_utf8_lossy(&output.stdout);
            assert!(report.contains("ok. 1 passed"), "{name}: {report}");
        }
        return;
    };
    let (content, mut args) = (std::fs::read(path).unwrap(), EdgeListArgs::default());
    if std::env::var(NAME_VARIABLE).unwrap() == "event" {
        assert_refused(read_bytes(&content, &args), &["row 1", "--directed"]);
        args.directed = true;
    }
    assert_eq!(read_bytes(&content, &args), Ok(vec![(1, 2); ROW_COUNT]));
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let mut words = status.split_whitespace().skip_while(|&it| it != "VmHWM:");
    let peak_kibibytes: u64 = words.nth(1).unwrap().parse().unwrap();
    assert!(
        peak_kibibytes < 100 << 10,
        "the peak is {peak_kibibytes} KiB"
    );
}
