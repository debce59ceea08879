//! Files whose first row, quotes or block boundaries suggest a wrong reading.

use super::{EdgeListArgs, InputSource, Table, create_file, read_edges, select_columns};

#[track_caller]
fn assert_error(text: &str, args: &EdgeListArgs, expected_cause: &str) {
    let result = read_edges(text, args);
    assert!(
        result
            .as_ref()
            .is_err_and(|error| error.contains(expected_cause)),
        "the file was not refused with {expected_cause:?}: {result:?}"
    );
}

#[track_caller]
fn assert_edge_type_is_refused(text: &str, args: &EdgeListArgs) {
    let error = read_edges(text, args).unwrap_err();
    assert!(
        error.contains("may be an edge type") || error.contains("fields instead of"),
        "{error}"
    );
}

#[test]
fn grouped_digits_are_not_columns() {
    for text in [
        "1,234,567\t2,345,678\n",
        "1,234,567;2,345,678\n",
        "a b\n1,234,567 2,345,678\n",
        "1 234 567;89\n",
        "1,234,567    7,654,321\n",
        "1,234,567\t\t7,654,321\n2,345,678\n",
        "1,234,567.00\t2,345,678.00\n",
        "1 234 567,00;2 345 678,00\n",
        "12,34,567\t23,45,678\n",
        "1,234,567|2,345,678\n",
        "1 234 567,2 345 678\n",
    ] {
        assert_error(text, &EdgeListArgs::default(), "digit grouping");
    }
    for text in ["1 234 567    7 654 321\n", "1,234,567, 2,345,678\n"] {
        assert_error(text, &EdgeListArgs::default(), "could hold ids too");
    }
}

#[test]
fn ids_with_an_unknown_separator_are_not_a_title() {
    let args = EdgeListArgs::default();
    for row in ["1->2", "1:2", "1\u{a0}2"] {
        assert_error(
            &format!("{row}\n3,4\n"),
            &args,
            ":1: the row has no column 2",
        );
    }
    for row in ["1|2", "1|2|friend", "\"1\"|\"2\""] {
        assert_error(&format!("{row}\n3,4\n"), &args, ":2: the row has 1 fields");
    }
    for title in ["2024-01-05", "5/1/2024 10:30", "2024-01 export"] {
        let edges = read_edges(&format!("{title}\n3,4\n"), &args);
        assert_eq!(edges, Ok(vec![(3, 4)]), "{title}");
    }
}

#[test]
fn empty_field_of_the_first_row_shifts_no_column() {
    let args = select_columns("1", "2");
    assert_error("10\t\t1700\n11\t12\t1701\n", &args, "fields instead of");
    let aligned_edges = read_edges("1\t\t2\n100000000\t3\n", &args);
    assert_eq!(aligned_edges, Ok(vec![(1, 2), (100_000_000, 3)]));
}

#[test]
fn names_do_not_select_the_columns_of_a_shifted_row() {
    let text = "name,age,source,target\nAda,20,1,2\nSmith, J,30,5,7\n";
    assert_error(text, &select_columns("source", "target"), "has 5 fields");
}

#[test]
fn both_directions_are_read_wherever_the_file_declares_them() {
    let comments = "# comment\n".repeat(100_000);
    for text in [
        "Source,Target,Type,Label\n1,2,Undirected,12\" vinyl\n3,4,Undirected,a\n",
        &format!("{comments}Source,Target,Type\n1,2,Undirected\n3,4,Undirected"),
        "# Undirected graph: a.txt\n# Nodes: 4 Edges: 2\n1\t2\n3\t4\n",
        "% downloaded today\n% sym unweighted\n1 2\n3 4\n",
        "%sym unweighted\n1 2\n3 4\n",
    ] {
        for args in [EdgeListArgs::default(), select_columns("1", "2")] {
            let expected_edges = vec![(1, 2), (2, 1), (3, 4), (4, 3)];
            assert_eq!(read_edges(text, &args), Ok(expected_edges), "{text:.60}");
        }
    }
}

#[test]
fn shifted_edge_type_is_refused() {
    for text in [
        "Source,Target,Label,Type\n1,2,a,Undirected\n3,4,Lee, Bo,Undirected\n",
        "Source,Target,Label,Type\n1,2,Lee, Bo,Undirected\n3,4,a,Undirected\n",
        "Source,Target,Label,Type\n1,2,graphs, undirected,Directed\n",
        "Source,Target,Type,Label\n1,2,Undirected\n3,4,Undirected,a\n",
        "Source,Target,Type\n1,2,Undirected,\n3,4,Undirected,\n",
        "Source Target Label Type\n1 2 a Undirected\n3 4 Undirected\n",
    ] {
        for args in [EdgeListArgs::default(), select_columns("1", "2")] {
            assert_edge_type_is_refused(text, &args);
        }
    }
}

#[test]
fn bipartite_declaration_without_a_space_is_refused() {
    let text = "%bip unweighted\n1 2\n";
    assert_error(text, &EdgeListArgs::default(), "bipartite");
}

#[test]
fn reversed_header_in_any_leading_comment_is_refused() {
    let text = "# target source\n# exported today\n1 2\n";
    assert_error(text, &EdgeListArgs::default(), ":1: this line may be");
    let edges = read_edges(text, &select_columns("source", "target"));
    assert_eq!(edges, Ok(vec![(2, 1)]));
}

#[test]
fn no_block_ends_inside_a_quoted_field() {
    let args = EdgeListArgs {
        quoted_newlines: Some(true),
        ..EdgeListArgs::default()
    };
    let long_field = "221,5,x\n".repeat(200_000);
    for text in [
        "1,2,12\" vinyl\n3,4,\"ship to\n221,5,x\"\n5,6,a\n",
        "1,2,a\r3,4,\"ship to\n221,5,x\"\r5,6,a\r",
        &format!("1,2,a\n3,4,\"{long_field}\"\n5,6,a\n"),
    ] {
        let is_expected = read_edges(text, &args) == Ok(vec![(1, 2), (3, 4), (5, 6)]);
        assert!(is_expected, "{text:.60}");
    }
    let unclosed_quote = format!("1,2,\"a\n{long_field}");
    assert_eq!(read_edges(&unclosed_quote, &args).unwrap().len(), 200_001);
}

#[test]
fn only_a_header_settles_an_ambiguous_first_row() {
    let args = EdgeListArgs::default();
    for text in [
        "12 345\t1700000000\n1 2\t1700000001\n",
        "12 345 100,5\n1 2 3,5\n",
    ] {
        assert_error(text, &args, "digit grouping");
    }
    let edges = read_edges("2023-2024\nsource,target\n12,345\n1,2\n", &args);
    assert_eq!(edges, Ok(vec![(12, 345), (1, 2)]));
}

/// The blocks identify a load and divide it into shards, so they must not change between releases.
#[test]
fn block_ends_with_the_last_whole_row_that_has_been_read() {
    const READ_BYTES: usize = 512 << 10;
    for (row_count, quote, terminator) in [(3, "", "\n"), (40_000, "\"", "\n"), (40_000, "", "\r")]
    {
        let format_row =
            |index: usize| format!("7,{index},{quote}{}{quote}", "a".repeat(index * 37 % 200));
        let text = Vec::from_iter((0..row_count).map(format_row)).join(terminator);
        let count_rows = |chunk| memchr::memchr2_iter(b'\n', b'\r', chunk).count();
        let expected_counts = text
            .as_bytes()
            .chunks(READ_BYTES)
            .map(count_rows)
            .chain([1]);
        let file = create_file(&text);
        let source = InputSource::open(file.path()).unwrap();
        let table = Table::open_edges(source, &EdgeListArgs::default()).unwrap();
        let counts = Vec::from_iter(table.read_events().map(|events| events.unwrap().len()));
        assert_eq!(counts, Vec::from_iter(expected_counts));
    }
}

#[test]
fn adjacency_list_of_equal_degrees_is_refused() {
    assert_error("7 8 9\n5 7 8\n", &EdgeListArgs::default(), "adjacency list");
}

/// The unquoted separator makes up for the omitted weight.
#[test]
fn shifted_type_in_a_row_of_full_length_is_refused() {
    for (label, expected_cause) in [
        ("Lee, Bo", "in column 4 must be Directed"),
        ("Lee,", "may be an edge type"),
    ] {
        let text = format!("Source,Target,Label,Type,Weight\n1,2,{label},Undirected\n");
        assert_error(&text, &EdgeListArgs::default(), expected_cause);
    }
}

#[test]
fn misspelled_edge_type_is_refused() {
    let later_block = "1,2,Directed\n".repeat(100_000) + "3,4,ungerichtet";
    for rows in [
        "1,2,Undirectd",
        "1,2,Unidrected",
        "1,2,un-directed",
        "1,2,Not directed",
        "1,2,undir",
        "1,2,Bidirectional",
        "1,2,Mutual",
        "1,2,U\n3,4,Directed",
        &later_block,
    ] {
        for header in ["Source,Target,Type", "# Source,Target,Type"] {
            for args in [EdgeListArgs::default(), select_columns("1", "2")] {
                assert_error(
                    &format!("{header}\n{rows}\n"),
                    &args,
                    "Directed or Undirected",
                );
            }
        }
    }
}

#[test]
fn edge_type_is_read_without_a_plain_header() {
    for header in [
        "# Source,Target,Type\n",
        "% Source Target Type\n% exported today\n",
        "Source,Target,Direction\n",
    ] {
        for args in [EdgeListArgs::default(), select_columns("1", "2")] {
            let edges = read_edges(&format!("{header}1,2,Directed\n3,4,Undirected\n"), &args);
            assert_eq!(edges, Ok(vec![(1, 2), (3, 4), (4, 3)]), "{header}");
        }
    }
    let text = format!(
        "# Source,Target,Type\n{}3,4,Undirected\n",
        "1,2,\n".repeat(2000)
    );
    let edges = read_edges(&text, &EdgeListArgs::default()).unwrap();
    assert_eq!(edges[2000..], [(3, 4), (4, 3)]);
}

#[test]
fn mostly_empty_column_of_edge_types_is_read() {
    for empty_row_count in [3, 2000] {
        let rows = "1,2,\n".repeat(empty_row_count) + "3,4,Undirected\n";
        let text = format!("Source,Target,Edge Type\n{rows}");
        let edges = read_edges(&text, &EdgeListArgs::default()).unwrap();
        assert_eq!(edges[empty_row_count..], [(3, 4), (4, 3)]);
    }
}

#[test]
fn edge_type_outside_a_type_column_is_refused() {
    let later_row = |row: &str| row.repeat(2000) + "3,4,Undirected\n";
    for rows in [
        "1,2,Directed\n3,4,Undirected\n",
        "1,2,Undirectd\n3,4,Directed\n5,6,Undirected\n",
        "1,2,Directed\n3,4,Undirectd\n",
        "1,2,Directed\n3,4,Mutual\n",
        "1,2,\n3,4,undirected\n",
        &later_row("1,2,\n"),
        &later_row("1,2,DIRECTED\n"),
    ] {
        for header in ["", "Source,Target,Tpye\n", "source,target,note\n"] {
            let text = format!("{header}{rows}");
            for mut args in [EdgeListArgs::default(), select_columns("1", "2")] {
                assert_error(&text, &args, "in column 3 may be an edge type");
                args.undirected = true;
                let edge_count = read_edges(&text, &args).unwrap().len();
                assert_eq!(edge_count, 2 * rows.lines().count());
            }
        }
    }
}

#[test]
fn edge_type_beyond_the_header_is_refused() {
    for text in [
        "# FromNodeId\tToNodeId\n1\t2\tUndirected\n",
        "Source,Target\n1,2,Undirected\n",
        "Source Target\n1 2\n5 6\n3 4 Undirected\n",
        "Source,Target,Weight\n1,2,0.5,Undirected\n",
        "source target date\n1 2 Jan-01-2020\n5 6 Jan-02-2020\n3 4 Jan-03-2020 Undirected\n",
        "source target date\n1 2 2020-01-01\n5 6 2020-01-02\n3 4 2020-01-03 Undirected\n",
        "Source,Target,Weight\n1,2,0.5\n3,4,Undirected\n",
        "Source,Target,Date\n1,2,January 2019\n3,4,Undirected\n",
        "Source,Target,Label\n1,2,a\n5,6,b\n3,4,c,Undirected\n",
        "Source Target Label\n1 2 a Directed\n3 4 b Undirected\n",
    ] {
        assert_edge_type_is_refused(text, &EdgeListArgs::default());
    }
}

#[test]
fn edge_type_after_a_short_time_is_refused() {
    let text = "source target time\n1 2 9:10\n5 6 9:20\n3 4 9:30 Undirected\n";
    assert_edge_type_is_refused(text, &EdgeListArgs::default());
}

#[test]
fn edge_type_after_a_column_of_text_is_refused() {
    for (value, edge_type) in [
        ("3-Jan", "Undirected"),
        ("3-Jan", "mutual"),
        ("50%", "Undirected"),
        ("red", "undirected"),
        ("red", "Undirectd 0.5"),
    ] {
        let rows = format!("1 2 {value}\n5 6 {value}\n3 4 {value} {edge_type}\n");
        let text = format!("source target label\n{rows}");
        assert_error(&text, &EdgeListArgs::default(), "fields instead of");
    }
}

#[test]
fn contradicting_type_columns_are_refused() {
    let (header, args) = ("Source,Target,Direction,Type\n", EdgeListArgs::default());
    for row in [
        "1,2,directed,Undirected\n",
        "1,2,undirected,Directed\n",
        "1,2,Directed,mutual\n",
        "1,2,Undirected,Directd\n",
        "1,2,undirected,DIRECTED\n",
    ] {
        assert_error(&format!("{header}{row}"), &args, "in column 4");
    }
    let edges = read_edges(&format!("{header}1,2,undirected,Undirected\n"), &args);
    assert_eq!(edges, Ok(vec![(1, 2), (2, 1)]));
}

#[test]
fn comments_and_notes_add_no_edges() {
    for text in [
        "1 2\n3 4 # not undirected\n",
        "source,target,label\n1,2,1st degree\n3,4,mutual\n",
        "source,target,note\n1,2,friends since 2019\n3,4,mutual\n",
    ] {
        let edges = read_edges(text, &EdgeListArgs::default());
        assert_eq!(edges, Ok(vec![(1, 2), (3, 4)]), "{text}");
    }
    let text = "source,target,note\n1,2,checked\n3,4,undirected\n";
    let mut args = EdgeListArgs::default();
    assert_error(text, &args, "--directed");
    args.directed = true;
    assert_eq!(read_edges(text, &args), Ok(vec![(1, 2), (3, 4)]));
}

#[test]
fn relation_named_directed_is_not_an_edge_type() {
    for header in [":START_ID,:END_ID,:TYPE\n", "source,target,type\n", ""] {
        let rows = "1,2,DIRECTED\n".repeat(2000) + "3,4,ACTED_IN\n5,6,REDIRECTED\n7,8,BOTHERS\n";
        let mut args = EdgeListArgs::default();
        let one_relation = format!("{header}1,2,DIRECTED\n");
        assert_eq!(read_edges(&one_relation, &args), Ok(vec![(1, 2)]));
        if !header.is_empty() {
            assert_error(
                &format!("{header}{rows}"),
                &args,
                ":2002: \"ACTED_IN\" in column 3",
            );
            args.directed = true;
        }
        let edges = read_edges(&format!("{header}{rows}"), &args).unwrap();
        assert_eq!(edges[1999..], [(1, 2), (3, 4), (5, 6), (7, 8)]);
    }
}

#[test]
fn edge_type_in_a_row_with_another_separator_is_refused() {
    let text = "Source,Target,Type\n1,2,Directed\n3 4 Undirected\n";
    assert_edge_type_is_refused(text, &EdgeListArgs::default());
}

#[test]
fn relation_names_and_labels_are_not_edge_types() {
    for text in [
        "source,target,type\n1,2,FOLLOWS\n3,4,follows\n",
        "source,target,type\n1,2,KNOWS\n3,4,\n",
        "source,target,type\n1,2,\n3,4,FRIEND_OF\n",
        "source,target,label,type\n1,2,undirected,Directed\n3,4,undirected,Directed\n",
    ] {
        let edges = read_edges(text, &EdgeListArgs::default());
        assert_eq!(edges, Ok(vec![(1, 2), (3, 4)]), "{text}");
    }
}

#[test]
fn ids_that_a_spreadsheet_has_rounded_are_refused() {
    let one_column =
        (1..4).map(|digit| format!("{digit}234567890123456789,{digit}234567890123450000\n"));
    let one_column = String::from_iter(one_column);
    let later_block = "1,2\n".repeat(1 << 20) + &one_column;
    let accepting_args = EdgeListArgs {
        accept_round_ids: true,
        ..EdgeListArgs::default()
    };
    for text in ["1234567890123450000 7\n", &one_column, &later_block] {
        assert_error(text, &EdgeListArgs::default(), "spreadsheet");
        assert_eq!(
            read_edges(text, &accepting_args).unwrap().len(),
            text.lines().count()
        );
    }
    for text in [
        "1234567890123450000 1234567890123456789\n",
        "1234567890123450 1000000\n",
    ] {
        assert_eq!(read_edges(text, &EdgeListArgs::default()).unwrap().len(), 1);
    }
}

#[test]
fn error_for_a_pajek_file_names_the_format() {
    for text in [
        "*Vertices 2\n1 \"a\"\n2 \"b\"\n*Arcs\n1 2\n",
        "% a\n*network x\n*vertices 2\n*edges\n1 2\n",
    ] {
        assert_error(text, &EdgeListArgs::default(), "Pajek");
    }
}

#[test]
fn column_numbers_of_pandas_are_a_header() {
    for text in [",0,1\n0,10,20\n1,20,30\n", "\t0\t1\n0\t10\t20\n1\t20\t30\n"] {
        assert_error(text, &EdgeListArgs::default(), "row index");
        assert_eq!(
            read_edges(text, &select_columns("2", "3")),
            Ok(vec![(10, 20), (20, 30)])
        );
    }
    let edges = read_edges(",0,1\n,2,3\n", &select_columns("2", "3"));
    assert_eq!(edges, Ok(vec![(0, 1), (2, 3)]));
}

#[test]
fn missing_id_between_spaces_is_refused() {
    for rows in [
        "1 2 2019\n5  2020\n",
        "1 2 2019\n 7 2021\n",
        "1 2 unknown\n3 4 2019\n5  2020\n",
        "5  2020\n1 2 2019\n",
        "1      2      0.5\n5             1.0\n",
    ] {
        for args in [
            EdgeListArgs::default(),
            select_columns("source", "target"),
            select_columns("1", "2"),
        ] {
            let text = format!("source target weight\n{rows}");
            let error = read_edges(&text, &args).unwrap_err();
            let causes = ["fields instead of", "got \"\"", "as many fields"];
            assert!(causes.iter().any(|cause| error.contains(cause)), "{error}");
        }
    }
}

#[test]
fn header_above_another_row_is_read_or_refused() {
    let (rows, args) = ("101 1 2\n105 3 4\n", EdgeListArgs::default());
    for text in [
        &format!("id source target\n--- ------ ------\n{rows}"),
        &format!("id source target\n=========\n{rows}"),
        "id source year target\n=========\n101 1 2019 2\n105 3 2020 4\n",
        "source target\n------ ------\n1 2\n3 4\n",
    ] {
        assert_eq!(read_edges(text, &args), Ok(vec![(1, 2), (3, 4)]), "{text}");
    }
    assert_error(
        &format!("id source target\nint int int\n{rows}"),
        &args,
        "got \"int\"",
    );
    assert_error("source target\n- -\n1 2\n", &args, "got \"-\"");
    assert_error(&format!("id a b\n-- - -\n{rows}"), &args, "primary key");
}

#[test]
fn titles_and_prose_select_no_columns() {
    for text in [
        "Follows from 2020 to 2024\nu v weight name note\n1 2 0.5 a b\n",
        "Follows from 2020 to 2024\n=====\n1 2 0.5 a b\n",
        "# Period: from 2019 to 2020\n1 2 0.5 a\n",
        "Source\u{a0}ID Target\u{a0}ID weight\n1 2 0.5\n",
        "Follows from 2020 to 2024\n------- ---- ---- -- ----\nsource,target\n1,2\n",
        "# source\t->\ttarget\n1 2\n",
        "My edge list\n=====\n1 2\n",
        "Social graph\n-----\n1 2 0.5\n",
        "# Format: source target\n1 2 0.5 a\n",
    ] {
        assert_eq!(
            read_edges(text, &EdgeListArgs::default()),
            Ok(vec![(1, 2)]),
            "{text}"
        );
    }
}

#[test]
fn header_with_a_second_reading_is_refused() {
    for text in [
        "followee\u{a0}follower\n2 1\n4 3\n",
        "Source\u{a0}ID Target weight created\n1 2 7 2020-01-01 10:00\n",
        "id source target created at\n-- ------ ------ ----------\n101 1 2 2019\n",
        "# Columns: source,weight,target\n1,50,2\n",
        "id,source,target\n101,1\n",
        "% asym unweighted\ntarget source\n2 1\n",
        "# source +/- target\n10 1 20\n",
        "% # source target\n101 1 2\n",
        "Follows from 2020 to 2024\n------- ---- ---- -- ----\n1 2 7 30 2020\n",
    ] {
        assert_error(text, &EdgeListArgs::default(), "--source-column");
    }
}

#[test]
fn commented_header_that_resembles_prose_is_refused() {
    let text = "# id source target created at\n101 1 2 2019\n105 3 4 2020\n";
    assert_error(text, &EdgeListArgs::default(), "--source-column");
}

#[test]
fn missing_id_before_a_note_with_spaces_is_refused() {
    let text = "source target year note\n1 2 2019 a\n5  2020 b c\n";
    assert_error(text, &EdgeListArgs::default(), ":3: the row has 5 fields");
    let aligned_text = "source target year note\n1      2      2019 a\n5             2020 b c\n";
    assert_error(aligned_text, &EdgeListArgs::default(), "missing id");
}

#[test]
fn commented_header_of_another_length_is_checked() {
    for text in [
        "# followee follower\n2 1 2019\n4 3 2020\n",
        "# Columns: followee follower\n2 1\n4 3\n",
        "# Columns: followee, follower\n2 1\n4 3\n",
        "# followee <- follower\n2 1\n4 3\n",
        "# followee follower weight\n2 1\n4 3\n",
        "# id source target\n101 1 2 2019\n105 3 4 2020\n",
    ] {
        assert_error(text, &EdgeListArgs::default(), "--source-column");
    }
    let edges = read_edges("# from 2019 to 2020\n1 2 a b c\n", &EdgeListArgs::default());
    assert_eq!(edges, Ok(vec![(1, 2)]));
}

#[test]
fn rows_of_differing_lengths_are_read_exactly_or_refused() {
    let directed_texts = [
        "source,target,weight\n1,2\n3,4,1\n",
        "source target note\n1 2 checked\n3 4 has mutual friends\n",
        "source target note\n1 2 checked\n3 4 not undirected\n",
        "Source Target Type\n1 2 Directed\n3 4 Directed # not undirected\n",
        "source target label\n1 2 2019\n3 4 \n",
        "source target label\n1   2   friend\n3   4\n",
    ];
    let undirected_text = "Source,Target,Type,Label\n1,2,Undirected,Lee, Bo\n3,4,Undirected,a\n";
    let cases = directed_texts.map(|text| (text, vec![(1, 2), (3, 4)]));
    let undirected_case = (undirected_text, vec![(1, 2), (2, 1), (3, 4), (4, 3)]);
    for (text, expected_edges) in cases.into_iter().chain([undirected_case]) {
        for args in [EdgeListArgs::default(), select_columns("1", "2")] {
            if let Ok(edges) = read_edges(text, &args) {
                assert_eq!(edges, expected_edges, "{text}");
            }
        }
    }
}

#[test]
fn edge_type_in_a_comment_or_an_unknown_column_is_refused() {
    for text in [
        "Source Target Label Type\n3 4 # undirected\n1 2 a Directed\n",
        "source,target,tag\n1,2,undirected\n3,4,graphs\n",
    ] {
        for args in [EdgeListArgs::default(), select_columns("1", "2")] {
            assert_edge_type_is_refused(text, &args);
        }
    }
}

#[test]
fn rows_of_other_events_are_not_follows() {
    let later_block = "add,1,2\n".repeat(100_000) + "remove,3,4\n";
    let after_empty_values = ",1,2\n".repeat(2000) + &later_block;
    for (name, rows, expected_cause) in [
        (
            "type",
            "follow,1,2\nunfollow,1,2\n",
            ":3: \"unfollow\" in column 1 is another event",
        ),
        ("event_type", "Unfollow,1,2\n", "another event"),
        ("type", "message,1,2\n", "another event"),
        ("kind", "follow,1,2\nunfollow,1,2\n", "another event"),
        ("op", &later_block, ":100002: \"remove\""),
        ("op", &after_empty_values, ":102002: \"remove\""),
        (
            "op",
            &after_empty_values.replace("remove", "like"),
            "cannot both be known as follows",
        ),
        (
            "direction",
            "in,1,2\nout,1,3\n",
            ":2: \"in\" in column 1 must be Directed or Undirected",
        ),
    ] {
        let text = format!("{name},source,target\n{rows}");
        assert_error(&text, &EdgeListArgs::default(), expected_cause);
    }
    let args = EdgeListArgs {
        directed: true,
        ..EdgeListArgs::default()
    };
    assert_error("type,source,target\nunfollow,1,2\n", &args, "another event");
    assert_eq!(
        read_edges("tag,source,target\nunfollow,1,2\n", &args),
        Ok(vec![(1, 2)])
    );
    let error = super::read_seeds("type,seed\nadd_seed,1\nremove_seed,1\n", None).unwrap_err();
    assert!(error.contains(":3: \"remove_seed\""), "{error}");
}

#[test]
fn grouped_digits_are_not_selected_columns() {
    for text in [
        "1,234,567, 2,345,678\n",
        "1 234 567  7 654 321\n",
        "5, 2,345\n",
    ] {
        assert_error(text, &select_columns("1", "2"), "digit grouping");
    }
    for text in [
        "1, 234, 567\n",
        "1,234,567\n",
        "  1  234  567\n",
        "a,b,c\n1,234, 567\n",
    ] {
        assert_eq!(
            read_edges(text, &select_columns("1", "2")),
            Ok(vec![(1, 234)])
        );
    }
}

#[test]
fn ids_that_a_float_has_rounded_are_refused() {
    let ids = (1..20_u64).map(|index| index.wrapping_mul(0x9E37_79B9_7F4A_7C15));
    let rounded_text = String::from_iter(ids.clone().map(|id| format!("7,{:.0}\n", id as f64)));
    assert_error(&rounded_text, &EdgeListArgs::default(), "floating-point");
    let exact_ids = [
        Vec::from_iter(ids),
        Vec::from_iter((54..64).map(|bit| 1 << bit)),
    ];
    for ids in exact_ids {
        let text = String::from_iter(ids.iter().map(|id| format!("7,{id}\n")));
        assert_eq!(
            read_edges(&text, &EdgeListArgs::default()).unwrap().len(),
            ids.len()
        );
    }
}

#[test]
fn second_word_does_not_make_up_for_a_missing_id() {
    let args = EdgeListArgs::default();
    let header = "source  target  note\n1       2       a\n";
    assert_error(
        &format!("{header}5               7 days\n"),
        &args,
        "missing id",
    );
    for text in [
        &format!("{header}1234567 4       b\n"),
        "name  source target\nAda        1      2\nZoë  1234567      4\n",
        "1  2  a\n1234567  4  b\n",
    ] {
        assert_eq!(
            read_edges(text, &args),
            Ok(vec![(1, 2), (1_234_567, 4)]),
            "{text}"
        );
    }
}

#[test]
fn edge_type_after_the_label_hash_is_refused() {
    let text = "Source Target Label Type\n1 2 # Undirected\n3 4 # Undirected\n";
    assert_edge_type_is_refused(text, &EdgeListArgs::default());
}

#[test]
fn quoted_text_spans_lines_with_every_separator() {
    let args = EdgeListArgs {
        quoted_newlines: Some(true),
        ..EdgeListArgs::default()
    };
    for separator in [",", ";", "|", "\t"] {
        let text =
            "source,target,note\n1,2,\"hi\n7,8,9\"\n2,3,\"hi\nthere\"\n".replace(',', separator);
        assert_eq!(read_edges(&text, &args), Ok(vec![(1, 2), (2, 3)]), "{text}");
        assert_error(&text, &EdgeListArgs::default(), "--quoted-newlines");
    }
}
