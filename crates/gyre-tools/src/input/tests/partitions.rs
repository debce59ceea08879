//! What the directories around a part say about its rows.

use std::path::Path;

use gyre_model::GraphEvent;

use super::ambiguity::assert_refused;
use super::part_files::create_directory;
use super::{EdgeListArgs, Table};
use crate::input::visit_parts;

/// Creates `files`, and returns the sorted edges of the paths `arguments` among them.
fn read_table(files: &[(&str, &[u8])], arguments: &[&str]) -> Result<Vec<(u64, u64)>, String> {
    read_paths(create_directory(files).path(), arguments)
}

/// Returns the sorted edges of the paths `arguments` in `directory`.
fn read_paths(directory: &Path, arguments: &[&str]) -> Result<Vec<(u64, u64)>, String> {
    let paths = Vec::from_iter(arguments.iter().map(|it| directory.join(it)));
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
        &["\"remove\" in column 1"],
    );
    assert_refused(read_types("x=out", "x=in"), &["\"in\" in column 1"]);
    assert_refused(
        read_types("status=follow", "status=user_unfollowed"),
        &["\"user_unfollowed\" in column 1"],
    );
    for (first, second) in [
        ("country=de", "country=in"),
        ("type=__HIVE_DEFAULT_PARTITION__", "type=follow"),
    ] {
        assert_eq!(read_types(first, second), Ok(vec![(1, 2), (3, 4)]));
    }
}

#[test]
fn location_of_a_table_has_no_type_by_its_value() {
    let path = "job=unfollow_cleanup/data/part";
    assert_eq!(read_table(&[(path, b"1,2\n")], &[path]), Ok(vec![(1, 2)]));
}

#[test]
fn type_column_of_one_part_is_one_in_all() {
    for header in ["source,target,what\n", ""] {
        for (word, expected_cause) in [
            ("block", "\"block\" in column 3"),
            ("poke", "\"poke\" in column 3"),
            ("like", "cannot both be known as follows"),
        ] {
            let [first, second] = ["follow", word].map(|word| format!("{header}10,11,{word}\n"));
            for [a, b] in [[&first, &second], [&second, &first]] {
                let files = [("a", a.as_bytes()), ("b", b.as_bytes())];
                assert_refused(read_table(&files, &["."]), &[expected_cause]);
            }
        }
    }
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
fn uncommitted_table_is_refused_at_every_depth() {
    for (marker, content, expected_cause) in [
        ("table/_temporary/0/part", "3,4\n", "not committed"),
        ("table/day=x/_started_1", "", "not committed"),
        (
            "table/day=x/_committed_2",
            r#"{"removed":["part"]}"#,
            "superseded",
        ),
    ] {
        let files = [(marker, content.as_bytes()), ("table/day=x/part", b"1,2\n")];
        for argument in [".", "table", "table/day=x", "table/day=x/part"] {
            assert_refused(read_table(&files, &[argument]), &[expected_cause]);
        }
    }
    for (path, expected_cause) in [
        ("_temporary/0/task/part", "not committed"),
        ("base_0000001/part", "Hive"),
    ] {
        assert_refused(read_table(&[(path, b"1,2\n")], &[path]), &[expected_cause]);
    }
    let files = [
        ("_committed_5", &br#"{"added":["part-0-tid-5-b"]}"#[..]),
        ("part-0-tid-5-a", b"1,2\n"),
        ("part-0-tid-5-b", b"1,2\n"),
    ];
    assert_refused(
        read_table(&files, &["."]),
        &["\"part-0-tid-5-a\" is superseded"],
    );
    let files = [
        ("_temporary/other", &b"3,4\n"[..]),
        ("table/_started_1", b""),
        (
            "table/_committed_1",
            br#"{"added":["part"],"removed":["old"]}"#,
        ),
        ("table/part", b"1,2\n"),
    ];
    assert_eq!(read_table(&files, &["table"]), Ok(vec![(1, 2)]));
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

#[test]
fn partition_of_types_overrides_no_row() {
    let read_part = |text: &str| {
        let path = "type=undirected/derived/part";
        read_table(&[(path, text.as_bytes())], &[path])
    };
    for (text, expected_cause) in [
        ("source,target,type\n1,2,Directed\n", "directory's name"),
        ("# Directed graph\n1 2\n", "declaration"),
        ("1,2,Directed\n", "may be an edge type"),
        ("source,target,kind\n1,2,unfollow\n", "unfollow"),
    ] {
        assert_refused(read_part(text), &[expected_cause]);
    }
    for text in ["source,target,type\n1,2,Undirected\n", "1,2,Undirected\n"] {
        assert_eq!(read_part(text), Ok(vec![(1, 2), (2, 1)]));
    }
}

#[test]
fn link_and_its_target_are_both_partitions() {
    for (link, target) in [("type=Undirected", "store"), ("latest", "type=Undirected")] {
        let directory = create_directory(&[(&format!("{target}/part"), b"1,2\n")]);
        let (root, link) = (directory.path(), format!("table/{link}"));
        std::fs::create_dir(root.join("table")).unwrap();
        std::os::unix::fs::symlink(root.join(target), root.join(&link)).unwrap();
        for argument in ["table", &link, &format!("table/../{link}/part")] {
            let edges = read_paths(root, &[argument]);
            assert_eq!(edges, Ok(vec![(1, 2), (2, 1)]), "{argument}");
        }
    }
}

#[test]
fn link_to_a_file_has_the_partitions_of_each_target() {
    let directory =
        create_directory(&[("type=Undirected/part", b"1,2\n"), ("store/blob", b"1,2\n")]);
    let root = directory.path();
    for (link, target) in [
        ("direct/part", "../type=Undirected/part"),
        ("type=Undirected/stored", "../store/blob"),
        ("chained/part", "../type=Undirected/stored"),
    ] {
        std::fs::create_dir_all(root.join(link).parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(target, root.join(link)).unwrap();
    }
    for argument in ["direct", "direct/part", "chained", "chained/part"] {
        let edges = read_paths(root, &[argument]);
        assert_eq!(edges, Ok(vec![(1, 2), (2, 1)]), "{argument}");
    }
}

#[test]
fn location_with_a_key_holds_ids_only_if_it_names_accounts() {
    let read_part = |path| read_table(&[(path, b"10 20\n")], &[path]);
    assert_eq!(read_part("run=7/input/part"), Ok(vec![(10, 20)]));
    assert_refused(read_part("user=7/input/part"), &["partition column"]);
}

#[test]
fn metadata_without_a_version_or_manifests_is_not_iceberg() {
    let files = [
        ("part", &b"1,2\n"[..]),
        ("metadata/dataset.metadata.json", b"{}"),
        ("metadata/snap-1.avro", b""),
    ];
    assert_eq!(read_table(&files[..2], &["part"]), Ok(vec![(1, 2)]));
    assert_refused(read_table(&files, &["part"]), &["Iceberg"]);
}

#[test]
fn relation_beside_a_direction_is_the_same_in_all_parts() {
    let first = (
        "a",
        &b"Source,Target,Type,action\n1,2,Directed,add\n3,4,Undirected,add\n"[..],
    );
    let second = (
        "b",
        &b"Source,Target,Type,action\n1,2,Directed,remove\n"[..],
    );
    assert_eq!(
        read_table(&[first], &["."]),
        Ok(vec![(1, 2), (3, 4), (4, 3)])
    );
    assert_refused(
        read_table(&[first, second], &["."]),
        &["\"remove\" in column 4"],
    );
    let third = ("c", &b"Source,Target,Type,action\n1,2,Directed,like\n"[..]);
    assert_refused(
        read_table(&[first, third], &["."]),
        &["\"add\" and \"like\""],
    );
}

#[test]
fn reverse_direction_is_no_relation() {
    for (path, names, values) in [
        ("type=Directed/part", "direction", "incoming"),
        ("type=Directed/part", "edge_type", "INBOUND"),
        ("direction=incoming/part", "type", "Directed"),
        ("direction=in/part", "note", "a"),
        ("part", "type,direction", "Directed,incoming"),
        ("part", "type,action", "Directed,reverse"),
        ("part", "edge_direction", "<-"),
        ("part", "type", "FOLLOWED_BY"),
    ] {
        let text = format!("source,target,{names}\n1,2,{values}\n");
        let result = read_table(&[(path, text.as_bytes())], &["."]);
        assert_refused(result, &["the target follows the source"]);
    }
}

#[test]
fn only_known_directions_are_read() {
    let read_row = |names: &str, values: &str| {
        let text = format!("source,target,{names}\n1,2,{values}\n");
        read_table(&[("part", text.as_bytes())], &["."])
    };
    for (names, values) in [
        ("direction", "-1"),
        ("type,direction", "Directed,b_to_a"),
        ("type,edge_type", "Directed,b_to_a"),
    ] {
        assert_refused(read_row(names, values), &["must be Directed or Undirected"]);
    }
    for values in ["Directed,outgoing", "FOLLOWS,OUT"] {
        assert_eq!(read_row("type,direction", values), Ok(vec![(1, 2)]));
    }
}

#[test]
fn link_to_a_sibling_keeps_the_root_of_the_table() {
    let files = [
        ("u/2024/a/part", &b"1,2\n"[..]),
        ("u/2024/b/part", b"3,4\n"),
        ("u/2025/b/part", b"3,4\n"),
    ];
    let directory = create_directory(&files);
    let root = directory.path();
    for (link, target) in [("sibling", "u/2024/b"), ("cousin", "u/2025/b")] {
        std::os::unix::fs::symlink(root.join(target), root.join(link)).unwrap();
    }
    for arguments in [["u/2024/a", "sibling"], ["sibling/part", "u/2024/a/part"]] {
        assert_eq!(read_paths(root, &arguments), Ok(vec![(1, 2), (3, 4)]));
    }
    assert_refused(
        read_paths(root, &["u/2024/a", "cousin"]),
        &["partition column"],
    );
}
