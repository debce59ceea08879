//! A column that says what its rows mean may hold only known words, in text and in Parquet.

use super::ambiguity::assert_refused;
use super::parquet_files::encode_parquet;
use super::{EdgeListArgs, read_bytes, read_edges, read_seeds};

/// Returns the edges `1,2` and `3,4` with `values` in the column `name`, as CSV and as Parquet.
fn encode_tables(name: &str, [first, second]: [&str; 2]) -> [Vec<u8>; 2] {
    let rows = format!("1,2,{first}\n3,4,{second}\n");
    let fields =
        format!("required int64 source; required int64 target; optional binary {name} (STRING);");
    [
        format!("source,target,{name}\n{rows}").into(),
        encode_parquet(&fields, &[&rows]),
    ]
}

#[test]
fn unknown_word_is_refused_until_an_option_declares_all_rows_to_be_edges() {
    let directed_args = EdgeListArgs {
        directed: true,
        ..EdgeListArgs::default()
    };
    for (name, value) in [
        ("op", "delete"),
        ("__op", "d"),
        ("_change_type", "delete"),
        ("action", "block"),
        ("action", "out"),
        ("event_name", "entfolgt"),
        ("type", "UNFOLLOWS"),
        ("type", "-follow"),
        ("type", "r"),
        ("action", "r"),
        ("type", "BOTHERS"),
        ("kind", "muted"),
        ("relationship_type", "BLOCKS"),
        ("dir", "in"),
        ("follow_direction", "in"),
        ("what", "user_unfollowed"),
        ("what", "DELETE"),
        ("metadata_action", "UPDATE"),
        ("_hoodie_operation", "-D"),
    ] {
        for content in encode_tables(name, [value; 2]) {
            let result = read_bytes(&content, &EdgeListArgs::default());
            assert_refused(result, &[&format!("{value:?} in column 3"), "--directed"]);
            assert_eq!(
                read_bytes(&content, &directed_args),
                Ok(vec![(1, 2), (3, 4)])
            );
        }
    }
}

#[test]
fn deleted_row_is_refused_with_any_option() {
    for (name, values) in [
        ("what", ["follow", "unfollow"]),
        ("verb", ["unfollow", "unfollow"]),
        ("is_deleted", ["false", "true"]),
        ("_fivetran_deleted", ["0", "1"]),
        ("deleted_at", ["NULL", "2026-01-01"]),
        ("is_active", ["t", "f"]),
        ("deleted_at_utc", ["0000-00-00", "2026-01-01"]),
        ("deletion_date", ["NaT", "2026-01-01"]),
        ("unfollow_timestamp", ["0", "5"]),
        ("is_delete", ["N", "Y"]),
        ("account_deleted", ["0", "1"]),
        ("follows_deleted_at", ["0", "1"]),
        ("_hoodie_is_deleted", ["false", "true"]),
        ("sys_deleted", ["false", "true"]),
        ("address_deleted", ["0", "1"]),
        ("deleted_yn", ["N", "Y"]),
        ("deleted_dt", ["NULL", "2026-01-01"]),
        ("is_deleted_row", ["false", "true"]),
        ("del_flag", ["0", "1"]),
        ("is_del", ["0", "1"]),
        ("active_flag", ["Y", "N"]),
        ("user_is_active", ["true", "false"]),
    ] {
        for (content, directed) in
            (encode_tables(name, values).iter()).flat_map(|it| [(it, false), (it, true)])
        {
            let args = EdgeListArgs {
                directed,
                ..EdgeListArgs::default()
            };
            assert_refused(
                read_bytes(content, &args),
                &[&format!("{:?} in column 3", values[1])],
            );
        }
    }
}

#[test]
fn parquet_marks_may_be_booleans_or_times() {
    for (field, live_value, deleted_value) in [
        ("boolean is_deleted", "false", "true"),
        ("boolean is_active", "true", "false"),
        ("int64 deleted_at (TIMESTAMP(MILLIS,true))", "null", "5"),
        ("int32 removed", "0", "1"),
    ] {
        let fields = format!("required int64 source; required int64 target; optional {field};");
        let read_rows = |last_value: &str| {
            let groups = [format!("1,2,{live_value}"), format!("3,4,{last_value}")];
            let content = encode_parquet(&fields, &[&groups[0], &groups[1]]);
            read_bytes(&content, &EdgeListArgs::default())
        };
        assert_eq!(read_rows(live_value), Ok(vec![(1, 2), (3, 4)]), "{field}");
        assert_refused(read_rows(deleted_value), &["delete the marked rows"]);
    }
}

#[test]
fn known_word_makes_a_type_column_under_any_name() {
    for values in [["FOLLOWS", "BLOCKS"], ["out", "in"], ["drop", "add"]] {
        for content in encode_tables("x", values) {
            let result = read_bytes(&content, &EdgeListArgs::default());
            assert_refused(result, &["in column 3"]);
        }
    }
    let result = read_edges("1 2 add\n3 4 drop\n", &EdgeListArgs::default());
    assert_refused(result, &["\"drop\" in column 3"]);
}

#[test]
fn additions_and_other_columns_need_no_option() {
    for (name, values) in [
        ("op", ["c", "c"]),
        ("_change_type", ["insert", "INSERT"]),
        ("relation", ["friends_with", "friends_with"]),
        ("dir", ["out", "outgoing"]),
        ("source_type", ["user", "page"]),
        ("is_deleted", ["False", "False"]),
        ("deleted_post_count", ["none", "many"]),
        ("model", ["none", "many"]),
        ("active_at", ["today", "never"]),
        ("tweets_deleted", ["none", "many"]),
        ("dataset", ["twitter_followers", "twitter_followers"]),
    ] {
        for content in encode_tables(name, values) {
            let edges = read_bytes(&content, &EdgeListArgs::default());
            assert_eq!(edges, Ok(vec![(1, 2), (3, 4)]), "{name}");
        }
    }
    let rows = String::from_iter((0..20).map(|index| format!("1,2,word{index}\n")));
    let text = format!("source,target,word\n1,2,out\n{rows}");
    assert_eq!(
        read_edges(&text, &EdgeListArgs::default()),
        Ok(vec![(1, 2); 21])
    );
}

#[test]
fn remedy_for_mixed_directions_changes_only_the_reverse_rows() {
    for content in encode_tables("direction", ["out", "in"]) {
        let error = read_bytes(&content, &EdgeListArgs::default()).unwrap_err();
        let remedy = "swap the ids of those in which the target follows the source";
        assert!(
            error.contains(remedy) && !error.contains("--source-column"),
            "{error}"
        );
    }
}

#[test]
fn event_of_a_seed_must_be_an_addition() {
    for (name, value) in [
        ("op", "delete"),
        ("action", "RemoveSeed"),
        ("type", "RemoveSeed"),
    ] {
        let error = read_seeds(&format!("seed,{name}\n1,{value}\n"), None).unwrap_err();
        assert!(error.contains(value), "{error}");
    }
    for (name, value) in [
        ("op", "insert"),
        ("event", "add_seed"),
        ("type", "journalist"),
    ] {
        assert_eq!(
            read_seeds(&format!("seed,{name}\n1,{value}\n"), None),
            Ok(vec![1])
        );
    }
}
