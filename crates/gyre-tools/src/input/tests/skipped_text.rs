//! Comments, titles and first rows, none of which may hide an edge or add one.

use std::io::Write;

use super::ambiguity::assert_refused;
use super::{EdgeListArgs, read_bytes, read_edges, select_columns};

#[test]
fn line_that_may_be_a_comment_or_a_row_needs_the_option() {
    for (text, uncommented_edges) in [
        ("tag,src,dst\n#rust,3,4\n", &[][..]),
        ("tag,src,dst\nnews,1,2\n%20,3,4\n", &[(1, 2)]),
        (
            "tag,src,dst,note\nnews,1,2,a\n#1,3,4,\"b, c\n#d\"\n",
            &[(1, 2)],
        ),
    ] {
        let read_with = |comments| {
            read_edges(
                text,
                &EdgeListArgs {
                    comments,
                    ..EdgeListArgs::default()
                },
            )
        };
        assert_refused(read_with(None), &["--comments"]);
        assert_eq!(read_with(Some(true)), Ok(uncommented_edges.into()));
        assert_eq!(
            read_with(Some(false)),
            Ok([uncommented_edges, &[(3, 4)]].concat())
        );
    }
    for text in ["#rust,3,4\n#go,5,6\n", "news,1,2\n#rust, go,3,4\n"] {
        assert_refused(read_edges(text, &select_columns("2", "3")), &["--comments"]);
    }
}

#[test]
fn quotes_show_that_a_line_is_a_row() {
    let args = EdgeListArgs {
        quoted_newlines: Some(true),
        ..EdgeListArgs::default()
    };
    for row in ["\"#1 fan\",3,4,a", "#1 fan,3,4,\"Hello, world\n#rust\""] {
        let text = format!("\"# exported in 2024, twice\",,,\nname,src,dst,note\n{row}\n");
        assert_eq!(read_edges(&text, &args), Ok(vec![(3, 4)]), "{row}");
    }
    assert!(read_edges("1,2\n# a \"b\n3,4\n# c\"\n", &args).is_err());
}

#[test]
fn declarations_apply_without_comments() {
    let args = EdgeListArgs {
        comments: Some(false),
        ..EdgeListArgs::default()
    };
    assert_eq!(
        read_edges("# Undirected graph\n1 2\n", &args),
        Ok(vec![(1, 2), (2, 1)])
    );
}

#[test]
fn row_above_the_header_is_not_a_title() {
    for text in [
        "Ada,1,2\nname,src,dst\nzoe,3,4\n",
        "Ada,Lee,1,2\nname,name2,src,dst\n",
    ] {
        assert_refused(
            read_edges(text, &EdgeListArgs::default()),
            &[":1:", "title or a row"],
        );
    }
}

#[test]
fn vertex_line_of_lgl_is_not_a_comment() {
    assert_refused(
        read_edges("# 1\n2 5\n3 7\n# 2\n3 1\n", &EdgeListArgs::default()),
        &[":1:", "LGL"],
    );
}

#[test]
fn first_row_that_may_be_a_header_needs_the_option() {
    let sparse_rows = String::from_iter((1000..1100).map(|id| format!("{id} {}\n", id + 1)));
    for (first_row, rows) in [
        ("0,1", "10,20\n"),
        ("0\t1\t2", "10\t20\t5\n"),
        ("3 2", "1 2\n2 3\n"),
        ("3 3 2", "1 2 7\n2 3 7\n"),
        ("101 100", &sparse_rows),
    ] {
        let text = format!("{first_row}\n{rows}");
        let read_with = |header| {
            read_edges(
                &text,
                &EdgeListArgs {
                    header,
                    ..select_columns("1", "2")
                },
            )
        };
        assert_refused(read_with(None), &[":1:", "--header"]);
        let all_edges = read_with(Some(false)).unwrap();
        assert_eq!(all_edges.len(), text.lines().count());
        assert_eq!(read_with(Some(true)), Ok(all_edges[1..].into()));
    }
    for text in [
        "0 1\n1 2\n2 0\n",
        "1 2\n2 3\n3 1\n",
        "3 2\n4 5\n5 6\n",
        "a,b\n0,1\n1,2\n2,0\n",
    ] {
        assert_eq!(read_edges(text, &EdgeListArgs::default()).unwrap().len(), 3);
    }
}

#[test]
fn header_option_skips_no_edge() {
    let args = EdgeListArgs {
        header: Some(true),
        ..EdgeListArgs::default()
    };
    assert_eq!(read_edges("a,b\n1,2\n", &args), Ok(vec![(1, 2)]));
    assert_eq!(
        read_edges("Follows\n3,2\n1,2\n2,3\n", &args),
        Ok(vec![(1, 2), (2, 3)])
    );
    assert_refused(read_edges("5,6\n1,2\n", &args), &["declares 6 entries"]);
}

#[test]
fn binary_file_is_neither_a_title_nor_a_header() {
    let mut encoder = flate2::write::ZlibEncoder::new(Vec::new(), flate2::Compression::best());
    encoder.write_all(b"1,2\n3,4\n").unwrap();
    for content in [
        &encoder.finish().unwrap()[..],
        b"\xff\x06\0\0sNaPpY\x01\x0c\0\0crc!1,2\n3,4\n",
        b"ARROW1\0\0\xff\xff, \x10\0\0\0",
        b"PAR1",
    ] {
        for args in [EdgeListArgs::default(), select_columns("1", "2")] {
            assert!(read_bytes(content, &args).is_err(), "{content:?}");
        }
    }
}

#[test]
fn row_of_sums_is_not_an_edge() {
    let rows = "Ada,1,2\n".repeat(100_000);
    let read_with = |last_row| {
        read_edges(
            &format!("name,src,dst\n{rows}{last_row}\n"),
            &EdgeListArgs::default(),
        )
    };
    assert_refused(read_with("Total,100000,200000").map(drop), &["sums"]);
    for last_row in ["Total,5,6", "Bo,100000,200000"] {
        assert_eq!(read_with(last_row).unwrap().len(), 100_001);
    }
}

#[test]
fn ambiguous_header_is_refused_in_a_comment_or_with_another_width() {
    for text in [
        "user_id,follower_id\n12,11,\n",
        "user_id,follower_id,\n12,11\n",
        "user_id,follower_id\n12,11,2027-01-01\n",
        "user_id,follower_id\n12\t11\n",
        "# user_id,follower_id\n12,11\n",
        "# user_id follower_id\n12 11\n",
        "# user_id follower_id weight\n12 11 0.5\n",
        "User ID,Follower ID,Created At\n12,11,today,\n",
    ] {
        assert_refused(
            read_edges(text, &EdgeListArgs::default()),
            &["--source-column"],
        );
        let edges = read_edges(text, &select_columns("2", "1"));
        assert_eq!(edges, Ok(vec![(11, 12)]), "{text}");
    }
    for title in [
        "# user_id,friend_id",
        "# source,target,weight",
        "# node1 node2",
        "# user graph",
        "# Source:\tTwitter",
        "# users, follows and more",
    ] {
        let edges = read_edges(&format!("{title}\n12,11\n"), &EdgeListArgs::default());
        assert_eq!(edges, Ok(vec![(12, 11)]), "{title}");
    }
}

#[test]
fn first_row_after_a_reencoded_byte_order_mark_is_no_title() {
    let text = "\u{ef}\u{bb}\u{bf}11 12 0.5\n13 14 0.5\n";
    assert_refused(
        read_edges(text, &EdgeListArgs::default()),
        &["a title or a row"],
    );
}

#[test]
fn deletion_mark_in_an_unused_header_is_refused() {
    for text in [
        "source,target,is_deleted\n1,2,true,\n",
        "# user_id,friend_id,is_deleted\n1,2,true\n",
    ] {
        assert_refused(
            read_edges(text, &EdgeListArgs::default()),
            &["marks rows as deleted"],
        );
    }
}
