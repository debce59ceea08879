mod ambiguity;
mod declarations;
mod misreadings;
mod parquet_files;
mod part_files;
mod partitions;
mod skipped_text;
mod type_columns;

use std::io::Write;

use gyre_model::{GraphEvent, MAX_BATCH_BYTES};
use tempfile::NamedTempFile;

use super::blocks::{BlockReader, Framing};
use super::{EdgeListArgs, InputSource, Table, read_event_batches, read_job_settings};

const EDGES: [(u64, u64); 2] = [(1, 2), (u64::MAX, 30)];

fn create_file(content: impl AsRef<[u8]>) -> NamedTempFile {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(content.as_ref()).unwrap();
    file
}

/// Returns the edges, or the error without the file's name. `MAX` stands for 2^64 - 1.
fn read_edges(text: &str, args: &EdgeListArgs) -> Result<Vec<(u64, u64)>, String> {
    read_bytes(text.replace("MAX", &u64::MAX.to_string()).as_bytes(), args)
}

fn read_bytes(content: &[u8], args: &EdgeListArgs) -> Result<Vec<(u64, u64)>, String> {
    let file = create_file(content);
    let blocks = Table::open_edges(InputSource::open(file.path()).unwrap(), args)
        .and_then(|table| table.read_events().collect::<anyhow::Result<Vec<_>>>())
        .map_err(|error| error.to_string().replace(file.path().to_str().unwrap(), ""))?;
    let get_edge = |event| match event {
        GraphEvent::Follow { source, target } => (source, target),
        _ => panic!("unexpected {event:?}"),
    };
    Ok(blocks.into_iter().flatten().map(get_edge).collect())
}

fn select_columns(source: &str, target: &str) -> EdgeListArgs {
    EdgeListArgs {
        source_column: source.parse().ok(),
        target_column: target.parse().ok(),
        ..EdgeListArgs::default()
    }
}

#[test]
fn common_formats_give_the_same_edges() {
    for text in [
        "1 2\nMAX 30\n",
        "  1   2 \r\n\r\nMAX\t30",
        "1,2\rMAX,30\r",
        "1\t2\nMAX\t30\n\x1a",
        "1 2 # first\nMAX 30\n",
        "Person.id|Person.id|creationDate\n1|2|2020-01-02T03:04:05.678+0000\n||\nMAX|30|2020-02-03\n",
        "Export 2024\n\nSOURCE,TARGET\n1,2\nMAX,30\n",
        "1, 2, 0.5\nMAX , 30, 0.5\n",
        "1 2 0,5\nMAX 30 1,5\n",
        "1.0,2.0\nMAX,30.0\n",
        "# Directed graph, \"quoted\n# FromNodeId\tToNodeId\n1\t2\n# more\"\nMAX\t30\n",
        "% asym unweighted\n% 2 4 4\n1 2 1 1082040961\nMAX 30 1 1082155839\n",
        "%%MatrixMarket matrix coordinate real general\n%\nMAX MAX 2\n1 2 1e-3\nMAX 30 7\n",
        "\u{feff}\"a\";\"b\"\r\n\"1\";\"2\"\r\n;\r\n\"MAX\";\"30\"\r\n;\r\n",
        "sep=;\nExport 2024 of followers;;\n;;\nwho;whom;weight\n1;2;0,5\nMAX;30;1,5\n",
        "Edges from 2020 to 2024\n1 2\nMAX 30\n",
        "Target,Source\n2,1\n30,MAX\n",
        ",follower_id,followee_id\n0,1,2\n1,MAX,30\n",
        "note,source,target\n\"a, \"\"b\"\"\n3,4\",1,2\n5\" disk,MAX,30\n",
    ] {
        assert_eq!(
            read_edges(text, &EdgeListArgs::default()),
            Ok(EDGES.into()),
            "{text:?}"
        );
    }
    for text in ["", "\n", "source,target\n", "# nothing\n"] {
        assert_eq!(
            read_edges(text, &EdgeListArgs::default()),
            Ok(Vec::new()),
            "{text:?}"
        );
    }
}

#[test]
fn utf16_and_gzip_are_decoded() {
    let text = format!("\u{feff}source\ttarget\r\n1\t2\r\n{}\t30\r\n", u64::MAX);
    let little_endian: Vec<_> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let big_endian: Vec<_> = text.encode_utf16().flat_map(u16::to_be_bytes).collect();
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(&little_endian).unwrap();
    let compressed = encoder.finish().unwrap();
    for content in [&little_endian, &big_endian, &compressed] {
        assert_eq!(
            read_bytes(content, &EdgeListArgs::default()),
            Ok(EDGES.into())
        );
    }
    assert!(
        read_bytes(
            &compressed[..compressed.len() - 9],
            &EdgeListArgs::default()
        )
        .is_err()
    );
}

#[test]
fn columns_are_selected_by_name_or_index() {
    let text = "Name,To User,From User\nAda Byron,2,1\n\"Lee, Bo\",30,MAX\n";
    for args in [
        select_columns("from user", "To_User"),
        select_columns("3", "2"),
        select_columns("3", "to user"),
    ] {
        assert_eq!(read_edges(text, &args), Ok(EDGES.into()));
    }
    assert_eq!(
        read_edges("# b a\n2 1\n30 MAX\n", &select_columns("a", "b")),
        Ok(EDGES.into())
    );
    assert_eq!(
        read_edges("a,b\n", &select_columns("1", "2")),
        Ok(Vec::new())
    );
    assert!(
        read_edges(text, &select_columns("nobody", "2"))
            .unwrap_err()
            .contains("\"nobody\"")
    );
    assert!(
        read_edges(text, &select_columns("2", "2"))
            .unwrap_err()
            .contains("both select column 2")
    );
}

#[test]
fn undirected_rows_give_both_directions() {
    let expected_edges = Ok(vec![(2, 1), (1, 2), (3, 3)]);
    let args = EdgeListArgs {
        undirected: true,
        ..EdgeListArgs::default()
    };
    assert_eq!(read_edges("2 1\n3 3\n", &args), expected_edges);
    for declaration in [
        "%%MatrixMarket matrix coordinate pattern symmetric\n3 3 2",
        "% sym unweighted",
    ] {
        assert_eq!(
            read_edges(
                &format!("{declaration}\n2 1\n3 3\n"),
                &EdgeListArgs::default()
            ),
            expected_edges
        );
    }
}

#[test]
fn errors_name_the_line_and_the_cause() {
    for (text, expected_prefix, expected_cause) in [
        ("1 2\n3 -4\n", ":2: target", "got \"-4\""),
        ("-1 2\n3 4\n", ":1: source", "got \"-1\""),
        ("a,b\r\n1.23E+18,2\r\n", ":2: source", "spreadsheet"),
        ("a;b\n1;2\n2;1,23E+18\n", ":3: target", "spreadsheet"),
        ("1,2\n9007199254740992.0,2\n", ":2: source", "rounded"),
        ("1\u{a0}000;2\u{a0}000\n3;4\n", ":1: source", "grouping"),
        ("1.000;2.000\n", ":1: source", "got \"1.000\""),
        ("\"1,000\",\"2,000\"\n", ":1: source", "got \"1,000\""),
        ("1 2\r18446744073709551616 2\r", ":2: source", "64-bit"),
        ("1\t2\n\t3\t4\n", ":2: the row", "3 fields"),
        ("1\t2\n\t3\n", ":2: source", "got \"\""),
        ("1 2\n3\n", ":2: the row", "1 fields instead"),
        ("1,2\n#REF!,3\n", ":2: source", "got \"#REF!\""),
        ("source,target\nn/a,n/a\n1,2\n", ":2: source", "got \"n/a\""),
        ("x,2\n3,4\n", ":1: source", "got \"x\""),
        ("a,b\nalice,bob\n", ":2: no row of ids", "got \"alice"),
        ("% bip unweighted\n1 1\n", ":1:", "bipartite"),
        (
            "%%MatrixMarket matrix array real general\n2 2\n",
            ":1:",
            "coordinate",
        ),
    ] {
        let error = read_edges(text, &EdgeListArgs::default()).unwrap_err();
        assert!(
            error.starts_with(expected_prefix) && error.contains(expected_cause),
            "{text:?}: {error}"
        );
    }
}

#[test]
fn rows_and_line_numbers_survive_block_boundaries() {
    let expected_edges: Vec<_> = (1..=100_000).map(|source| (source, source + 1)).collect();
    for (suffix, lines_per_row) in [
        ("\n", 1),
        ("\r\n", 1),
        ("\r", 1),
        (",\"7,8\n9 of 10\n\"\n", 3),
        (",5\" disk\n", 1),
    ] {
        let text: String = expected_edges
            .iter()
            .map(|(source, target)| format!("{source},{target}{suffix}"))
            .collect();
        assert!(
            read_edges(&text, &EdgeListArgs::default()).unwrap() == expected_edges,
            "{suffix:?}"
        );
        let error = read_edges(&(text + "1,x" + suffix), &EdgeListArgs::default()).unwrap_err();
        assert!(
            error.starts_with(&format!(":{}: target", 100_000 * lines_per_row + 1)),
            "{error}"
        );
    }
}

#[test]
fn seeds_files_take_a_header_and_extra_columns() {
    for text in [
        "7\n8\n",
        "Trusted accounts\n\nseed\n7\n8",
        "name,account_id\nAda,7\nBo,8\n",
        "7 Ada\n8 Bo\n",
    ] {
        let file = create_file(text);
        let blocks = Table::open_seeds(
            InputSource::open(file.path()).unwrap(),
            &EdgeListArgs::default(),
        )
        .unwrap()
        .read_events();
        let events: Vec<_> = blocks.flat_map(Result::unwrap).collect();
        assert_eq!(
            events,
            [7, 8].map(|source| GraphEvent::AddSeed { source }),
            "{text:?}"
        );
    }
}

#[test]
fn unrecognized_rows_and_empty_files_cause_warnings() {
    for (text, expected_suffixes) in [
        ("Title\nseed\n7\n", &[][..]),
        ("\nn/a\n7\n", &[":2: skipped as a title or header"]),
        ("seed\n", &[": no row of ids was found"]),
    ] {
        let file = create_file(text);
        let expected_warnings: Vec<_> = expected_suffixes
            .iter()
            .map(|suffix| format!("{}{suffix}", file.path().display()))
            .collect();
        assert_eq!(
            Table::open_seeds(
                InputSource::open(file.path()).unwrap(),
                &EdgeListArgs::default()
            )
            .unwrap()
            .list_warnings(),
            expected_warnings
        );
    }
}

#[test]
fn event_errors_name_the_line_of_the_file() {
    let file = create_file(
        "{\"type\":\"add_seed\",\"source\":1}\n".repeat(50_000) + "{\"type\":\"follow\"}",
    );
    let error = read_event_batches(file.path())
        .unwrap()
        .find_map(Result::err)
        .unwrap()
        .to_string();
    assert!(
        error.contains(":50001: ") && error.contains("source"),
        "{error}"
    );
}

/// Returns the seeds of `text`, or the error.
fn read_seeds(text: &str, column: Option<&str>) -> Result<Vec<u64>, String> {
    let args = EdgeListArgs {
        seed_column: column.map(|column| column.parse().unwrap()),
        ..EdgeListArgs::default()
    };
    let file = create_file(text);
    let blocks = Table::open_seeds(InputSource::open(file.path()).unwrap(), &args)
        .and_then(|table| table.read_events().collect::<anyhow::Result<Vec<_>>>());
    let get_seed = |event| match event {
        GraphEvent::AddSeed { source } => source,
        _ => panic!("unexpected {event:?}"),
    };
    Ok(blocks
        .map_err(|error| error.to_string())?
        .into_iter()
        .flatten()
        .map(get_seed)
        .collect())
}

#[test]
fn formatted_seed_is_never_cut_into_a_smaller_id() {
    for (text, expected_error) in [
        ("1,23E+18\n", "has rounded this id"),
        ("5\n1,23E+18\n", "has rounded this id"),
        ("seed\n1,23E+18\n", "has rounded this id"),
        ("5\n1.23E+18\n", "has rounded this id"),
        ("1,234,567\n", "digit grouping"),
        ("who,weight\n5,100\n", "--seed-column"),
        ("people\n1 234\n", "digit grouping"),
    ] {
        let error = read_seeds(text, None).unwrap_err();
        assert!(error.contains(expected_error), "{text:?}: {error}");
    }
    for (text, column) in [
        ("seed,weight\n5,100\n", None),
        ("who,weight\n5,0.5\n", None),
        ("5,100\n", Some("1")),
        ("id;Trusted Account\n1;5\n", Some("trusted account")),
    ] {
        assert_eq!(read_seeds(text, column), Ok(vec![5]), "{text:?}");
    }
}

#[test]
fn job_file_can_be_utf_16_with_any_line_end() {
    let text = "\u{feff}# job\r[rank]\r\niterations = 5\r";
    let file = create_file(Vec::from_iter(
        text.encode_utf16().flat_map(u16::to_le_bytes),
    ));
    assert_eq!(
        read_job_settings(Some(file.path()))
            .unwrap()
            .rank
            .iterations,
        5
    );
}

#[test]
fn long_lines_never_give_a_block_above_the_batch_limit() {
    let create_line = |length: usize| "x".repeat(length - 1) + "\n";
    let short_lines = create_line(1000).repeat(300);
    for framing in [Framing::Lines, Framing::LiveLines] {
        let read_blocks = |text: &str| {
            let file = create_file(text);
            let blocks = BlockReader::open(InputSource::open(file.path())?, framing)?;
            (blocks.map(|block| Ok(block?.text))).collect::<anyhow::Result<Vec<_>>>()
        };
        for length in [MAX_BATCH_BYTES - 1500, MAX_BATCH_BYTES] {
            let line = create_line(length);
            let text = format!("{short_lines}{line}{line}{short_lines}x");
            let blocks = read_blocks(&text).unwrap();
            assert!(blocks.iter().all(|block| block.len() <= MAX_BATCH_BYTES));
            assert!((blocks.iter().rev().skip(1)).all(|block| block.ends_with(b"\n")));
            assert!(blocks.concat() == text.as_bytes());
        }
        let text = short_lines.clone() + &create_line(MAX_BATCH_BYTES + 1);
        let error = read_blocks(&text).map(drop).unwrap_err().to_string();
        assert!(error.contains(":301: a line must have at most"), "{error}");
    }
}
