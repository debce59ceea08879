//! Valid inputs from which the fuzzer starts, for the formats that it would not find by itself.

use std::sync::Arc;

use parquet::basic::{Compression, Encoding};
use parquet::data_type::{ByteArrayType, DataType, DoubleType, FixedLenByteArrayType, Int64Type};
use parquet::file::properties::{WriterProperties, WriterVersion};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

const IDS: [u8; 6] = [1, 5, 5, 9, 200, 3];

/// Returns the seeds of the decoder `name`.
pub fn list_seeds(name: &str) -> Vec<Vec<u8>> {
    let texts: &[&str] = match name {
        "json-lines" => &[
            r#"{"type":"follow","source":1,"target":"2"}"#,
            r#"{"type":"message","source":1,"topics":["a","\u00e9"]}"#,
        ],
        "view-condition" => {
            &["not in_degree >= -3 or (rank_units < 4 * out_degree + 1 and 1 <> 2)"]
        }
        "edge-list" => &[
            "# FromNodeId\tToNodeId\n1\t2\n",
            "sep=;\n\"source\";target;type\r\n1;2.0;follow\r\n",
            "%%MatrixMarket matrix coordinate real general\n9 9 1\n1 2 1e-3\n",
        ],
        "parquet" => return list_parquet_files(),
        _ => &[],
    };
    texts.iter().map(|text| text.as_bytes().to_vec()).collect()
}

fn list_parquet_files() -> Vec<Vec<u8>> {
    use Encoding::*;

    let mut files = Vec::new();
    for encoding in [
        RLE_DICTIONARY,
        PLAIN,
        DELTA_BINARY_PACKED,
        BYTE_STREAM_SPLIT,
    ] {
        files.extend(encode_files::<Int64Type>("int64 %", encoding, i64::from));
    }
    for encoding in [
        RLE_DICTIONARY,
        PLAIN,
        DELTA_LENGTH_BYTE_ARRAY,
        DELTA_BYTE_ARRAY,
    ] {
        let convert_id = |id: u8| id.to_string().as_str().into();
        files.extend(encode_files::<ByteArrayType>(
            "binary % (STRING)",
            encoding,
            convert_id,
        ));
    }
    files.extend(encode_files::<DoubleType>("double %", PLAIN, f64::from));
    let field = "fixed_len_byte_array(2) % (DECIMAL(4,0))";
    files.extend(encode_files::<FixedLenByteArrayType>(field, PLAIN, |id| {
        vec![0, id].into()
    }));
    files
}

/// Encodes two columns of the type `field`, in which `%` stands for the name, in both versions of the format.
fn encode_files<T: DataType>(
    field: &str,
    encoding: Encoding,
    convert_id: fn(u8) -> T::T,
) -> [Vec<u8>; 3] {
    let [source, target] = ["source", "target"].map(|name| field.replace('%', name));
    let schema = format!("message table {{ required {source}; optional {target}; }}");
    let schema = Arc::new(parse_message_type(&schema).unwrap());
    [
        (WriterVersion::PARQUET_1_0, Compression::UNCOMPRESSED),
        (WriterVersion::PARQUET_2_0, Compression::UNCOMPRESSED),
        (WriterVersion::PARQUET_1_0, Compression::SNAPPY),
    ]
    .map(|(version, compression)| {
        let mut properties =
            (WriterProperties::builder().set_writer_version(version)).set_compression(compression);
        if encoding != Encoding::RLE_DICTIONARY {
            properties = properties
                .set_dictionary_enabled(false)
                .set_encoding(encoding);
        }
        let properties = properties.build().into();
        let mut file = SerializedFileWriter::new(Vec::new(), schema.clone(), properties).unwrap();
        let mut group = file.next_row_group().unwrap();
        while let Some(mut column) = group.next_column().unwrap() {
            let (values, levels) = (IDS.map(convert_id), IDS.map(|_| 1));
            column
                .typed::<T>()
                .write_batch(&values, Some(&levels), None)
                .unwrap();
            column.close().unwrap();
        }
        group.close().unwrap();
        file.into_inner().unwrap()
    })
}
