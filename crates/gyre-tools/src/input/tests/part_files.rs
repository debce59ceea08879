//! Directories of part files, and zstd.

use std::fs;

use gyre_model::GraphEvent;
use tempfile::TempDir;

use super::parquet_files::encode_parquet;
use super::{EdgeListArgs, Table, read_bytes};
use crate::input::PartList;

pub(super) fn create_directory(files: &[(&str, &[u8])]) -> TempDir {
    let directory = TempDir::new().unwrap();
    for (name, content) in files {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }
    directory
}

fn open_parts(directory: &TempDir) -> anyhow::Result<PartList<2>> {
    PartList::open(
        &[directory.path().to_owned()],
        Table::open_edges,
        &EdgeListArgs::default(),
    )
}

#[test]
fn each_part_has_its_own_format_and_header() {
    let fields = "required int64 dst; required int64 src;";
    let directory = create_directory(&[
        ("_SUCCESS", b"{}"),
        ("_logs/part-0.csv", b"98,99\n"),
        ("day=1/.part-0.csv.crc", b"crc\0"),
        ("day=1/part-0.csv", b"source,target\n1,2"),
        (
            "day=1/part-1.csv.zst",
            &zstd::encode_all(&b"target,source\n4,3\n"[..], 0).unwrap(),
        ),
        (
            "day=2/hour=0/part-0.parquet",
            &encode_parquet(fields, &["6,5"]),
        ),
        ("day=2/hour=0/part-1.parquet", &encode_parquet(fields, &[])),
        ("day=3/part-1.csv", b"source,target\n"),
        ("source=7/part-0.csv", b"source,target\n7,8\n"),
    ]);
    let list = open_parts(&directory).unwrap();
    let blocks = list
        .parts
        .iter()
        .flat_map(|part| part.open().unwrap().read_events());
    let expected_events = [1, 3, 5, 7].map(|source| GraphEvent::Follow {
        source,
        target: source + 1,
    });
    assert_eq!(
        Vec::from_iter(blocks.flat_map(Result::unwrap)),
        expected_events
    );
    let is_expected = |warning: &String| warning.contains("_logs: skipped");
    assert!(
        matches!(&list.warnings[..], [warning] if is_expected(warning)),
        "{:?}",
        list.warnings
    );
}

#[test]
fn unknown_header_is_reported_once_and_may_be_a_whole_part() {
    let directory =
        create_directory(&[("0", b"a,b\n"), ("1", b"a,b\n1,2\n"), ("2", b"a,b\n3,4\n")]);
    let list = open_parts(&directory).unwrap();
    assert_eq!((list.parts.len(), list.warnings.len()), (2, 1));
    let list = open_parts(&create_directory(&[("0", b""), ("1", b"")])).unwrap();
    assert!(list.warnings[0].ends_with("no row of ids was found"));
}

#[test]
fn directory_with_a_second_reading_is_refused() {
    let assert_refused = |files: &[(&str, &[u8])], expected_cause: &str| {
        let error = open_parts(&create_directory(files)).map(drop).unwrap_err();
        assert!(format!("{error:#}").contains(expected_cause), "{error:#}");
    };
    assert_refused(&[("_SUCCESS", b"")], "no part files");
    assert_refused(
        &[("_delta_log/0.json", b"{}"), ("0", b"1,2\n")],
        "Delta Lake",
    );
    assert_refused(&[("0", b"a,b\n1,2\n"), ("1", b"alice,bob\n")], "alice");
    assert_refused(
        &[("xaa", b"target,source\n1,2\n"), ("xab", b"3,4\n")],
        "separately",
    );
    assert_refused(
        &[("0", b"user,member\n1,2\n"), ("1", b"member,user\n3,4\n")],
        "separately",
    );
    assert_refused(
        &[("source=1/0", b"target\n2\n")],
        "partition column \"source\"",
    );
    assert_refused(&[("a=1/0", b"b,c\n2,3\n")], "partition column \"a\"");
    assert_refused(
        &[("src=1/0", b"2,1082040961\n")],
        "partition column \"src\"",
    );
}

#[test]
fn part_that_changes_between_passes_is_refused() {
    let directory = create_directory(&[("0", b"1,2\n")]);
    let list = open_parts(&directory).unwrap();
    fs::write(directory.path().join("0"), "1,2\n3,4\n").unwrap();
    let error = list.parts[0].open().map(drop).unwrap_err();
    assert!(error.to_string().contains("has changed"), "{error}");
}

#[test]
fn all_zstd_frames_are_decoded_and_a_truncated_one_is_refused() {
    let skippable_frame = b"\x50\x2A\x4D\x18\0\0\0\0".to_vec();
    let compress = |text: &str| zstd::encode_all(text.as_bytes(), 0).unwrap();
    let content = [skippable_frame, compress("1 2\n"), compress("3 4\n")].concat();
    let args = EdgeListArgs::default();
    assert_eq!(read_bytes(&content, &args), Ok(vec![(1, 2), (3, 4)]));
    assert!(read_bytes(&content[..content.len() - 1], &args).is_err());
}
