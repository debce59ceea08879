//! The limit on producer names, and their expiry.

use std::sync::atomic::Ordering;

use gyre_cluster::input::{LogError, LogRequest, LogResponse};

use crate::cluster::Cluster;
use crate::contract::create_manual_settings;
use crate::workload::create_batch;

fn get_next_sequence(cluster: &mut Cluster, name: &str) -> u64 {
    match cluster.call(0, LogRequest::GetProducer { name: name.into() }) {
        Ok(LogResponse::Producer(status)) => status.next_sequence,
        reply => panic!("unexpected {reply:?}"),
    }
}

#[test]
fn full_partition_forgets_only_an_idle_producer_without_a_cursor() {
    let mut cluster = Cluster::start(1, 3, 1, create_manual_settings());
    let set_minute = |cluster: &Cluster, minute: u64| {
        (cluster.clock.wall_offset_millis).store(minute * 60_000, Ordering::Relaxed);
    };
    let create_first_batch = |name: &str| create_batch(Some((name, 0)), name.to_owned());
    let mut batch = create_first_batch("resumable");
    batch.producer.as_mut().unwrap().cursor = Some("7".into());
    cluster.append(0, batch).unwrap();
    cluster.append(0, create_first_batch("idle")).unwrap();
    set_minute(&cluster, 30);
    for index in 2..20_000 {
        cluster.send_request(
            0,
            LogRequest::Append(create_first_batch(&index.to_string())),
        );
    }
    let result = cluster.append(0, create_first_batch("new"));
    assert!(matches!(result, Err(LogError::Refused(_))), "{result:?}");

    set_minute(&cluster, 62);
    cluster.append(0, create_first_batch("new")).unwrap();
    let result = cluster.append(0, create_first_batch("newer"));
    assert!(matches!(result, Err(LogError::Refused(_))), "{result:?}");
    (0..3).for_each(|node| cluster.start_node(node));
    let sequences = ["idle", "resumable", "new"].map(|name| get_next_sequence(&mut cluster, name));
    assert_eq!(sequences, [0, 1, 1]);
    let result = cluster.append(0, create_batch(Some(("idle", 1)), "late"));
    assert!(
        matches!(result, Err(LogError::SequenceGap { .. })),
        "{result:?}"
    );
}
