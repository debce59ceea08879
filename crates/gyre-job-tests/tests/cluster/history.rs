//! Old epochs, which are replayed.

use gyre_testing::{Cluster, EXPIRY_EPOCH_COUNT, MANUAL_SEAL_JOB};
use serde_json::json;

use crate::{FAULTY_JOB, MUTUAL_FOLLOWS, set_value};

#[test]
fn old_epochs_are_replayed_after_a_prune_and_a_failure() {
    let cluster = Cluster::start_program(FAULTY_JOB, 4, MANUAL_SEAL_JOB);
    let api = cluster.get_api(3);
    api.send_epoch([set_value("kept", 1), set_value("removed", 2)]);
    // The replay passes one of its checkpoints.
    api.complete_epochs(1030);
    let first = api.send_epoch([set_value("removed", None), set_value("added", 3)]);
    let second = api.send_epoch([set_value("kept", 4)]);
    api.complete_epochs(EXPIRY_EPOCH_COUNT);
    cluster.run_client(3, &format!("prune --before-epoch {first}"));
    let get_values = |epoch| api.get_rows::<String, i64>("values", epoch);
    let create_rows = |kept| [("added".to_owned(), 3), ("kept".to_owned(), kept)];

    let get_status = |epoch| {
        let path = format!("/v1/epochs/{epoch}/results/values/kept");
        api.get_with_retries(&path).status
    };
    assert_eq!([get_status(1), get_status(first)], [410, 202]);
    assert_eq!(get_values(first), create_rows(1));
    // The same replica has the following epochs.
    assert_eq!(get_status(second), 200);
    let event = api
        .subscribe("changes=true&key=values/kept", Some(first))
        .next()
        .unwrap();
    let create_change =
        |kind, value| json!({"type": kind, "result": "values", "key": "kept", "value": value});
    let expected_changes = json!([
        create_change("result_removed", 1),
        create_change("result_added", 4)
    ]);
    assert_eq!(event.data["changes"], expected_changes);
    assert_eq!(event.data["keys"][0]["values"], json!([4]));
    // Node 0 has a metadata replica, and may host the rebuilds.
    cluster.kill_node(0);
    assert_eq!(get_values(second), create_rows(4));
    assert_eq!(get_values(first), create_rows(1));
}

#[test]
fn extended_social_job_keeps_both_kinds_of_results() {
    let cluster = Cluster::start_program(MUTUAL_FOLLOWS, 3, MANUAL_SEAL_JOB);
    let api = cluster.get_api(1);
    let create_event =
        |(kind, source, target)| json!({"type": kind, "source": source, "target": target});
    let epoch = api.send_epoch([("follow", 1, 2), ("follow", 2, 1)].map(create_event));
    api.send_epoch([("unfollow", 2, 1)].map(create_event));
    api.complete_epochs(EXPIRY_EPOCH_COUNT);

    let path = format!("/v1/epochs/{epoch}/accounts/1/followers");
    let reply = api.get_after_rebuild(&path);
    assert_eq!(reply.expect_json()["followers"], json!(["2"]));
    assert_eq!(api.get_rows("mutual", epoch), [(1, 2), (2, 1)]);
}
