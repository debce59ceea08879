//! Files that allow several readings, and similar ones that do not.

use gyre_testing::find_test_data;

use super::{EdgeListArgs, read_bytes, read_edges, read_seeds, select_columns};

const EDGES: [(u64, u64); 2] = [(70, 80), (90, 60)];

#[track_caller]
pub(super) fn assert_refused<T: std::fmt::Debug>(
    result: Result<T, String>,
    expected_parts: &[&str],
) {
    let is_expected = |error: &String| expected_parts.iter().all(|part| error.contains(part));
    assert!(
        result.as_ref().is_err_and(is_expected),
        "expected {expected_parts:?}, got {result:?}"
    );
}

#[test]
fn known_name_of_an_attribute_selects_no_column() {
    let read_rows = |text| super::read_edges(text, &EdgeListArgs::default());
    for text in [
        "user_id,followed_id,source\n105,107,3\n",
        "user_id,friend_id,from,to\n205,207,1546300800,1577836800\n",
        "user,followed,source\n105,107,3\n",
        "user_id,followed_id,source_id\n105,107,3\n",
        "follower_id,user_id,following\n305,307,1\n",
    ] {
        assert_refused(read_rows(text), &["could hold the ids too"]);
    }
    assert_eq!(
        read_rows("id,source,target,user_id\n9,1,2,7\n"),
        Ok(vec![(1, 2)])
    );
}

#[test]
fn certain_columns_are_read_without_options() {
    for text in [
        "id,to_account_id,from_account_id\n1,80,70\n2,60,90\n",
        ":START_ID,age:int,:END_ID\n70,3,80\n90,4,60\n",
        "n source target\n1 70 80\n2 90 60\n",
        "node1,node2,weight,created_at\n70,80,1,2019-01-05\n90,60,2.5,2019-01-06",
        "# FromNodeId\tToNodeId\tSign\n70\t80\t1\n90\t60\t-1\n",
        "user_id,friend_id\n70,80\n90,60\n",
        "user_from,user_to\n70,80\n90,60\n",
        "numeric_id_1,numeric_id_2\n70,80\n90,60\n",
        "node_a,node_b\n70,80\n90,60\n",
        "_c0,_c1\n70,80\n90,60\n",
        "_start,_end\n70,80\n90,60\n",
        "user_id,following_id\n70,80\n90,60\n",
        "Source Id Target Id\n70 80\n90 60\n",
        "source,target\n70,80,0.5\n90,60,1\n",
        "source,target\n70 80\n90 60\n",
        "Followers,,\n70,80,a\n90,60,b\n",
        "70 80 1\n90 60 0.5 # checked\n",
        "70 80 {'weight': 2}\n90 60 {'weight': 3}\n",
    ] {
        assert_eq!(
            read_edges(text, &EdgeListArgs::default()),
            Ok(EDGES.into()),
            "{text:?}"
        );
    }
}

#[test]
fn uncertain_columns_are_refused_until_options_select_them() {
    for (text, expected_cause, source, target) in [
        (",fan,idol\n0,70,80\n1,90,60\n", "row index", "fan", "idol"),
        ("pk;fan;idol\n8;70;80\n3;90;60\n", "primary key", "2", "3"),
        ("link,fan,idol\n8,70,80\n3,90,60\n", "ids too", "2", "3"),
        ("friend_id,user_id\n80,70\n60,90\n", "by its name", "2", "1"),
        ("node2,node1\n80,70\n60,90\n", "by its name", "2", "1"),
        ("user,age\n70,80\n90,60\n", "by its name", "1", "2"),
        ("actor,movie\n70,80\n90,60\n", "by its name", "1", "2"),
        ("Edge list\n=====\n70 80\n90 60\n", "by its name", "1", "2"),
        ("user,follower\n80,70\n60,90\n", "by its name", "2", "1"),
        (
            "source,from,to\n1,70,80\n1,90,60\n",
            "ids too",
            "from",
            "to",
        ),
        (" src dst\n0 70 80\n1 90 60\n", "row index", "2", "3"),
        ("a,b\n\"5\",70,80\n\"9\",90,60\n", "row index", "2", "3"),
        ("to id from id\n80 70\n60 90\n", "another order", "2", "1"),
        ("0,70,80\n1,90,60\n", "row index", "2", "3"),
        (
            "# time src dst\n9 70 80\n5 90 60\n",
            "ids too",
            "src",
            "dst",
        ),
        ("70 80 90\n90 60 70\n", "adjacency list", "1", "2"),
        ("101,70,80\n105,90,60\n", "primary key", "2", "3"),
        ("1700000000 70 80\n1700000005 90 60\n", "ids too", "2", "3"),
        ("70,80,NULL\n90,60,5\n", "ids too", "1", "2"),
        ("a,b,weight\n70,80,1\n90,60,2\n", "ids too", "a", "b"),
        (
            "# id,fan,idol\n1,70,80\n5,90,60\n",
            "ids too",
            "fan",
            "idol",
        ),
        (
            "id,a,b\nexported today\n1,70,80\n5,90,60\n",
            "ids too",
            "a",
            "b",
        ),
        ("user,followed_by\n80,70\n60,90\n", "by its name", "2", "1"),
        (
            "user,follower_count\n70,80\n90,60\n",
            "by its name",
            "1",
            "2",
        ),
        ("user_to,user_from\n80,70\n60,90\n", "by its name", "2", "1"),
        (
            "_end,_start,_type\n80,70,KNOWS\n60,90,KNOWS\n",
            "by its name",
            "2",
            "1",
        ),
        ("id,user_id\n70,80\n90,60\n", "by its name", "1", "2"),
        ("Ada,70,80\nBo,90,60\n", "column 3", "2", "3"),
    ] {
        let expected_parts = [expected_cause, "--source-column and --target-column"];
        assert_refused(read_edges(text, &EdgeListArgs::default()), &expected_parts);
        assert_eq!(
            read_edges(text, &select_columns(source, target)),
            Ok(EDGES.into()),
            "{text:?}"
        );
    }
    // Names cannot select columns under a header that is too short.
    assert_refused(
        read_edges("a b\n1 70 80\n", &select_columns("a", "b")),
        &["as many fields"],
    );
}

#[test]
fn every_row_has_the_separator_and_field_count_of_the_first() {
    for text in [
        "70 80 90\n90 60\n",
        "70 80\n90 60 70\n",
        "70,80\n90 60\n",
        "70 80 {}\n90 60 {'weight': 3}\n",
        "70\t80\n90 60\n",
        "70,80,a\n90,60,b,5\n",
        "70 80 2019\n90  2020\n",
    ] {
        assert_refused(read_edges(text, &EdgeListArgs::default()), &[]);
        assert_refused(
            read_edges(text, &select_columns("1", "2")),
            &[":2:", "fields instead of"],
        );
    }
}

#[test]
fn refusal_shows_the_first_rows_without_control_characters() {
    let error = read_edges("# a\n1,2,3,\x1b\n4,5,6,b\n", &EdgeListArgs::default()).unwrap_err();
    assert!(
        error.ends_with(r#"rows are ["1,2,3,\u{1b}", "4,5,6,b"]"#),
        "{error}"
    );
}

#[test]
fn published_data_sets_load() {
    let count_edges = |name, args: &EdgeListArgs| {
        let content = std::fs::read(find_test_data(name)?).unwrap();
        Some(read_bytes(&content, args).unwrap().len())
    };
    for (name, args, expected_count) in [
        (
            "graphalytics/example/example-directed.e",
            EdgeListArgs::default(),
            17,
        ),
        (
            "graphalytics/example/example-undirected.e",
            EdgeListArgs::default(),
            12,
        ),
        (
            "college-msg/CollegeMsg.txt",
            select_columns("1", "2"),
            59_835,
        ),
    ] {
        if let Some(edge_count) = count_edges(name, &args) {
            assert_eq!(edge_count, expected_count, "{name}");
        }
    }
}

#[test]
fn index_or_key_is_never_read_as_the_seed() {
    for text in [
        ",account\n0,70\n1,90\n",
        "id,user_id\n1,70\n2,90\n",
        "id,name\n70,Ada\n90,Bo\n",
        "name,id\nAda,70\nBo,90\n",
        "User Id\n70\n90\n",
        "name,uid\nAda,70\nBo,90\n",
        "score,member\n0.5,70\n0.25,90\n",
    ] {
        assert_eq!(read_seeds(text, None), Ok(vec![70, 90]), "{text:?}");
    }
    for text in [
        ",trusted\n0,70\n1,90\n",
        "id,trusted\n1,70\n2,90\n",
        "\"x\"\n\"1\" 70\n\"2\" 90\n",
        " seed\n0 70\n1 90\n",
        "seed\n0,70\n1,90\n",
        "4,70\n8,90\n",
        "name,followers\nAda,70\nBo,90\n",
    ] {
        assert_refused(read_seeds(text, None), &["--seed-column"]);
        assert_eq!(read_seeds(text, Some("2")), Ok(vec![70, 90]), "{text:?}");
    }
    assert_refused(read_seeds("60\n70,90\n", None), &[":2:", "got \"70,90\""]);
}

#[test]
fn lines_between_quotes_are_neither_dropped_nor_read_without_the_option() {
    let read_with = |text, quoted_newlines| {
        read_edges(
            text,
            &EdgeListArgs {
                quoted_newlines,
                ..select_columns("1", "2")
            },
        )
    };
    for (text, joined_edges) in [
        ("70\t80\tsaid \"hi\n90\t60\t7\"\n", &EDGES[..1]),
        ("70,80,\"7\\\"\"\n90,60,\", b\"\n", &EDGES[..1]),
        ("src,dst,\"size\n70,80,7\"\n90,60,8\n", &EDGES[1..]),
    ] {
        for result in [
            read_with(text, None),
            read_edges(text, &EdgeListArgs::default()),
        ] {
            assert_refused(result, &[":1:", "--quoted-newlines"]);
        }
        assert_eq!(read_with(text, Some(false)), Ok(EDGES.into()));
        assert_eq!(read_with(text, Some(true)), Ok(joined_edges.into()));
    }
}

#[test]
fn type_column_gives_the_direction_of_each_row() {
    let text = "Source;Target;Type\n1;2;Directed\n3;4;Undirected\n";
    for args in [EdgeListArgs::default(), select_columns("1", "2")] {
        for text in [text, &text.to_uppercase()] {
            assert_eq!(read_edges(text, &args), Ok(vec![(1, 2), (3, 4), (4, 3)]));
        }
    }
}

#[test]
fn matrix_market_file_must_agree_with_its_size_line() {
    for (body, expected_cause) in [
        ("", "expected the Matrix Market size line"),
        (
            "% 4 4 2\n1 2\n3 4\n",
            ":3: expected the Matrix Market size line",
        ),
        (
            "4 4 2\n1 2\n",
            ":2: the size line declares 2 entries, but the file has 1",
        ),
        ("4 4 1\n1 2\n3 4\n", "the file has 2"),
        ("1 2 1\n3 4 1\n", ":3: entry [3, 4] lies outside"),
    ] {
        let text = format!("%%MatrixMarket matrix coordinate pattern symmetric\n{body}");
        assert_refused(
            read_edges(&text, &EdgeListArgs::default()),
            &[expected_cause],
        );
    }
}

#[test]
fn other_formats_are_refused_by_name() {
    for (content, expected_cause) in [
        (&b"[[1,2],[3,4]]"[..], "JSON"),
        (b"{\n \"edges\": []\n}", "JSON"),
        (b"BZh91AY&SY\x00\x01", "bz2"),
        (b"\xFD7zXZ\x00\x00\x01", "xz"),
        (b"PK\x03\x04\x00\x00", "zip"),
        (b"<graphml></graphml>", "got \"<graphml>"),
        (b"alice,bob\n", "got \"alice"),
        (b"0 1 1\n1 0 0\n0 1 0\n", "adjacency"),
        (
            b"tag,src,dst\nnews,1,2\n#rust,3,4\n",
            ":3: the line may be a comment",
        ),
        (
            b"tag,src,dst\n#rust,3,4\nnews,1,2\n",
            ":2: the line may be a comment",
        ),
    ] {
        assert_refused(
            read_bytes(content, &EdgeListArgs::default()),
            &[expected_cause],
        );
    }
}

#[test]
fn exports_of_common_tools_are_read_correctly_or_refused() {
    let Some(directory) = find_test_data("ambiguous-files") else {
        return;
    };
    let read_file = |name| {
        read_bytes(
            &std::fs::read(directory.join(name)).unwrap(),
            &EdgeListArgs::default(),
        )
    };
    for (name, expected_edges) in [
        ("gephi-undirected.csv", vec![(11, 12), (12, 11)]),
        ("neo4j-admin-property.csv", vec![(11, 12)]),
        ("sql-primary-key.csv", vec![(11, 12), (12, 13)]),
    ] {
        assert_eq!(read_file(name), Ok(expected_edges), "{name}");
    }
    for (name, expected_cause) in [
        ("bigquery.jsonl", "JSON"),
        ("commented-size-line.mtx", "size line"),
        ("edges.csv.bz2", "format bz2"),
        ("networkx.adjlist", "adjacency list"),
        ("pandas-index-other-names.csv", "row index"),
        ("pandas-index-space.txt", "row index"),
        ("pandas-records.json", "JSON"),
        ("r-write-table.txt", "row index"),
        ("spark-backslash-quote.csv", "--quoted-newlines"),
        ("truncated.mtx", "declares 3 entries"),
        ("unquoted-text.tsv", "--quoted-newlines"),
    ] {
        assert_refused(read_file(name), &[expected_cause]);
    }
    let seeds = std::fs::read_to_string(directory.join("seeds-pandas-user-id.csv")).unwrap();
    assert_eq!(read_seeds(&seeds, None), Ok(vec![11, 13]));
}
