//! Admission while the workers have little free memory.

use gyre_protocol::Settings;
use gyre_protocol::input::{AppendRequest, BatchKind, LogError, LogRequest, encode_snapshot_part};

use crate::cluster::Cluster;
use crate::workload::create_batch;

/// Starts three partitions with a budget of 1,000 bytes each.
fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(1, 3, 3, Settings::default());
    cluster.view.max_pending_bytes = Some(1000);
    cluster.publish_view();
    cluster
}

#[test]
fn compactly_encoded_events_count_at_their_full_size() {
    let mut cluster = start_cluster();
    cluster.is_completion_stalled = true;
    let [first, second] = [100, 1].map(|event_count| {
        let batch = AppendRequest {
            event_count,
            ..create_batch(None, vec![1; 100])
        };
        cluster.append(0, batch)
    });
    assert_eq!(first.unwrap().event_count, 100);
    assert!(
        matches!(second, Err(LogError::Overloaded { .. })),
        "{second:?}"
    );
}

#[test]
fn batch_is_refused_only_while_the_budget_is_exhausted() {
    let mut cluster = start_cluster();
    cluster
        .append(0, create_batch(None, vec![1; 9000]))
        .unwrap();
    cluster.view.max_pending_bytes = Some(0);
    cluster.publish_view();
    let result = cluster.append(0, create_batch(None, vec![2; 10]));
    assert!(matches!(result, Err(LogError::Refused(_))), "{result:?}");
}

#[test]
fn snapshot_parts_leave_the_budget_to_events() {
    let mut cluster = start_cluster();
    cluster.is_completion_stalled = true;
    for index in 0..3 {
        let part = AppendRequest {
            kind: BatchKind::SnapshotPart,
            payload: encode_snapshot_part(1, 0, index, &[7; 900]),
            ..AppendRequest::default()
        };
        cluster.append(0, part).unwrap();
    }
    cluster.append(0, create_batch(None, vec![1; 900])).unwrap();
    cluster.append(0, create_batch(None, vec![2; 900])).unwrap();
    let result = cluster.append(0, create_batch(None, vec![3; 900]));
    assert!(
        matches!(result, Err(LogError::Overloaded { .. })),
        "{result:?}"
    );
}

#[test]
fn concurrent_large_batches_share_one_budget() {
    let mut cluster = start_cluster();
    // The last batches exceed the whole budget.
    for (first_byte, length, expected_count) in [(0, 1400, 1), (3, 1400, 1), (6, 9000, 2)] {
        cluster.is_completion_stalled = true;
        let request_ids = [0, 1, 2].map(|node| {
            let payload = vec![first_byte + node as u8; length];
            cluster.send_request(node, LogRequest::Append(create_batch(None, payload)))
        });
        cluster.run_for(500);
        let replies = request_ids.map(|request_id| cluster.take_reply(request_id).unwrap());
        let errors: Vec<_> = replies.into_iter().filter_map(Result::err).collect();
        assert!(
            errors.len() == expected_count
                && errors
                    .iter()
                    .all(|error| matches!(error, LogError::Overloaded { .. })),
            "{errors:?}"
        );
        cluster.is_completion_stalled = false;
        cluster.run_for(500);
    }
}
