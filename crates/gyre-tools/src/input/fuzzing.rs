//! The entry point that lets a fuzzer reach the readers of tables.

use std::io::{Seek, Write};

use super::{EdgeListArgs, InputSource, Table};

/// Reads the first blocks of a file with the content `data` as an edge list, in whichever format that has.
///
/// # Panics
///
/// Panics if the temporary file cannot be written.
pub fn read_edge_list(data: &[u8]) {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(data).unwrap();
    file.rewind().unwrap();
    let source = InputSource::new("edges".to_owned(), file);
    if let Ok(table) = Table::open_edges(source, &EdgeListArgs::default()) {
        // A few bytes of a compressed or run-length encoded file can hold billions of rows.
        table.read_events().take(2).map_while(Result::ok).count();
    }
}
