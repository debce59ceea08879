//! What SNAP, KONECT and Matrix Market files declare about themselves.

use super::ambiguity::assert_refused;
use super::{EdgeListArgs, read_edges};

#[test]
fn declared_row_count_is_checked_across_blocks() {
    let args = EdgeListArgs::default();
    for header in [
        "# Directed graph (each unordered pair of nodes is saved once): a.txt\n# Nodes: 2 Edges: 200000\n",
        "% asym unweighted\n% 200000 2 2\n",
    ] {
        let read_rows = |row_count| {
            read_edges(&(header.to_owned() + &"1\t2\n".repeat(row_count)), &args)
                .map(|edges| edges.len())
        };
        assert_eq!(read_rows(200_000), Ok(200_000));
        for row_count in [0, 199_999, 200_001] {
            assert_refused(
                read_rows(row_count),
                &[":2:", "declares 200000", &format!("has {row_count};")],
            );
        }
    }
}

#[test]
fn second_differing_declaration_is_refused_in_any_block() {
    for (first, second) in [
        ("% asym unweighted", "% sym unweighted"),
        ("% sym unweighted", "% asym unweighted"),
        ("# Directed graph: a.txt", "# Undirected graph: b.txt"),
        ("# Nodes: 2 Edges: 2", "# Nodes: 2 Edges: 1"),
        ("", "# Undirected graph: b.txt"),
        ("", "%%MatrixMarket matrix coordinate pattern general"),
        ("# source target", "# target source"),
    ] {
        for row_count in [1, 200_000] {
            let text = format!("{first}\n{}{second}\n3 4\n", "1 2\n".repeat(row_count));
            let result = read_edges(&text, &EdgeListArgs::default());
            assert_refused(result.map(drop), &[&format!(":{}: this", row_count + 2)]);
        }
    }
}

#[test]
fn equal_declaration_can_be_repeated() {
    let edges = read_edges(
        "% sym unweighted\n1 2\n% sym unweighted\n3 3\n",
        &EdgeListArgs::default(),
    );
    assert_eq!(edges, Ok(vec![(1, 2), (2, 1), (3, 3)]));
}

#[test]
fn konect_rows_have_any_whitespace_and_optional_columns() {
    let edges = read_edges(
        "% asym positive\n1 234\t5\t1700\n3\t4 \n",
        &EdgeListArgs::default(),
    );
    assert_eq!(edges, Ok(vec![(1, 234), (3, 4)]));
}

#[test]
fn declaration_that_cannot_be_honored_is_refused() {
    for (text, expected_cause) in [
        ("% asym dynamic\n1 2 +1 5\n1 2 -1 6\n", "removes edges"),
        (
            "%%MatrixMarket matrix coordinate pattern genral\n2 2 1\n1 2\n",
            "symmetry",
        ),
        ("Source,Target,Type\n1,2,Mixed\n", "Directed or Undirected"),
        (
            "# Undirected graph\nSource,Target,Type\n1,2,Directed\n",
            "contradicts",
        ),
    ] {
        assert_refused(
            read_edges(text, &EdgeListArgs::default()),
            &[expected_cause],
        );
    }
}
