//! Tests that depend on something outside the repository.

use std::fmt::{Debug, Display};
use std::io::Write;
use std::path::PathBuf;
use std::str::FromStr;

const DATA_VARIABLE: &str = "GYRE_TEST_DATA";

/// The input file and the expected output file of each Graphalytics connected-components case.
pub const GRAPHALYTICS_COMPONENT_CASES: [(&str, &str); 4] = [
    ("wcc/dir-input", "wcc/dir-output"),
    ("wcc/undir-input", "wcc/undir-output"),
    (
        "example/example-directed-input",
        "example/example-directed-WCC",
    ),
    (
        "example/example-undirected-input",
        "example/example-undirected-WCC",
    ),
];

/// Prints that the current test is skipped because of `reason`, even without `--nocapture`.
pub fn report_skipped(reason: impl Display) {
    let thread = std::thread::current();
    let line = format!("skipped {}: {reason}\n", thread.name().unwrap_or("a test"));
    // The test harness captures only the printing macros.
    std::io::stderr().write_all(line.as_bytes()).unwrap();
}

/// Returns `relative_path` below the directory that `GYRE_TEST_DATA` names. If the variable is not
/// set, reports the test as skipped and returns `None`.
pub fn find_test_data(relative_path: &str) -> Option<PathBuf> {
    let directory = std::env::var_os(DATA_VARIABLE);
    if directory.is_none() {
        report_skipped(format!(
            "set {DATA_VARIABLE} to the directory that holds {relative_path}"
        ));
    }
    Some(PathBuf::from(directory?).join(relative_path))
}

/// Returns the whitespace-separated fields of each line of a file that [`find_test_data`] finds.
pub fn read_rows<T: FromStr<Err: Debug>>(relative_path: &str) -> Option<Vec<Vec<T>>> {
    let path = find_test_data(relative_path)?;
    let text = std::fs::read_to_string(&path)
        .unwrap_or_else(|error| panic!("cannot read {}: {error}", path.display()));
    let parse_row = |line: &str| {
        let fields = line.split_whitespace();
        fields.map(|field| field.parse().unwrap()).collect()
    };
    Some(text.lines().map(parse_row).collect())
}

/// Returns the program that the environment variable `variable` names, or reports the test skipped.
pub fn find_test_program(variable: &str) -> Option<PathBuf> {
    let path = std::env::var_os(variable).map(PathBuf::from);
    if path.is_none() {
        report_skipped(format!("{variable} is not set"));
    }
    path
}

/// Returns the path of libfaketime for `LD_PRELOAD`, or reports that the test is skipped.
pub fn find_faketime_library() -> Option<String> {
    let architecture = std::env::consts::ARCH;
    let path = format!("/usr/lib/{architecture}-linux-gnu/faketime/libfaketimeMT.so.1");
    if !std::fs::exists(&path).unwrap() {
        report_skipped("libfaketime is not installed");
        return None;
    }
    Some(path)
}
