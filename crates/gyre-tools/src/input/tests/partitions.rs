//! What the directories around a part say about its rows.

use std::path::Path;

use gyre_model::GraphEvent;

use super::ambiguity::assert_refused;
use super::part_files::create_directory;
use super::{EdgeListArgs, Table};
use crate::input::visit_parts;

/// Creates `files`, and returns the sorted edges of the paths `arguments` among them.
fn read_table(files: &[(&str, &[u8])], arguments: &[&str]) -> Result<Vec<(u64, u64)>, String> {
    let directory = create_directory(files);
    let paths = Vec::from_iter(
        arguments
            .iter()
            .map(|it| directory.path().join(Path::new(it))),
    );
    let mut edges = Vec::new();
    visit_parts(
        &paths,
        Table::open_edges,
        &EdgeListArgs::default(),
        |table| {
            for event in table
                .read_events()
                .collect::<anyhow::Result<Vec<_>>>()?
                .concat()
            {
                if let GraphEvent::Follow { source, target } = event {
                    edges.push((source, target));
                }
            }
            Ok(())
        },
    )
    .map_err(|error| format!("{error:#}"))?;
    edges.sort_unstable();
    Ok(edges)
}

#[test]
fn partition_of_ids_is_refused_however_the_parts_are_named() {
    for key in ["", "user=", "_c0="] {
        let [first, second] = [1, 2].map(|id| format!("table/{key}{id}"));
        let [first_part, second_part] = [&first, &second].map(|it| format!("{it}/part"));
        let files = [
            (&*first_part, &b"20,2020\n"[..]),
            (&*second_part, b"30,2021\n"),
        ];
        for arguments in [
            &["table"][..],
            &[&first, &second],
            &[&first_part, &second_part],
        ] {
            assert_refused(read_table(&files, arguments), &["partition column"]);
        }
    }
    assert_refused(
        read_table(&[("user=1/part", b"20,2020\n")], &["user=1/part"]),
        &["\"user\""],
    );
}

#[test]
fn location_of_a_table_is_no_partition() {
    let files = [
        ("2024/undirected/a", &b"1,2\n"[..]),
        ("2024/undirected/b", b"3,4\n"),
    ];
    for arguments in [&["2024/undirected"][..], &[files[0].0, files[1].0]] {
        assert_eq!(read_table(&files, arguments), Ok(vec![(1, 2), (3, 4)]));
    }
}

#[test]
fn partition_of_types_is_read_as_a_type_column() {
    let read_types = |first: &str, second: &str| {
        let [first, second] = [first, second].map(|name| format!("{name}/part"));
        read_table(&[(&first, b"1,2\n"), (&second, b"3,4\n")], &["."])
    };
    assert_eq!(
        read_types("Type=Undirected", "Type=Directed"),
        Ok(vec![(1, 2), (2, 1), (3, 4)])
    );
    assert_refused(
        read_types("Undirected", "Directed"),
        &["may be an edge type"],
    );
    assert_refused(
        read_types("type=follow", "type=unfollow"),
        &["another event"],
    );
    assert_refused(
        read_types("op=add", "op=remove"),
        &["\"add\" and \"remove\""],
    );
}

#[test]
fn table_with_a_log_is_refused_at_every_depth() {
    for (marker, expected_cause) in [
        ("table/_delta_log/0.json", "Delta Lake"),
        ("table/.hoodie/hoodie.properties", "Hudi"),
        ("table/metadata/00002-0.metadata.json", "Iceberg"),
        ("table/_spark_metadata/0", "Structured Streaming"),
    ] {
        let files = [(marker, &b"{}"[..]), ("table/data/part", b"1,2\n")];
        for argument in [".", "table", "table/data", "table/data/part"] {
            assert_refused(read_table(&files, &[argument]), &[expected_cause]);
        }
    }
}

#[test]
fn unfinished_or_truncated_part_is_refused() {
    for (name, content, expected_cause) in [
        ("_temporary/0/part", &b"3,4\n"[..], "not committed"),
        ("b.parquet", b"", "0 bytes"),
        ("b.csv.gz", b"", "0 bytes"),
        ("b", b"PAR1", "truncated"),
        ("b", b"", "may be truncated"),
        ("b", b"tag,src,dst\n#rust,3,4\n", "--comments"),
    ] {
        let files = [("a", &b"tag,src,dst\nnews,1,2\n"[..]), (name, content)];
        assert_refused(read_table(&files, &["."]), &[expected_cause]);
    }
    assert_eq!(
        read_table(&[("a", b"1,2\n"), ("b", b"")], &["."]),
        Ok(vec![(1, 2)])
    );
}
