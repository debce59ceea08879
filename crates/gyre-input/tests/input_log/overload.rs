//! Sealing and admission while the workers are slower than the input.

use std::time::Duration;

use gyre_protocol::Settings;
use gyre_protocol::input::{LogError, LogRequest};

use crate::cluster::Cluster;
use crate::workload::create_batch;

/// Checks the latency of epochs that never overlap. Each of `limits` is an epoch's time and the greatest latency.
fn assert_serial_latencies(node_count: usize, limits: [(u64, u64); 3]) {
    for (epoch_millis, max_latency_millis) in limits {
        let mut cluster = Cluster::start(1, node_count, node_count, Settings::default());
        for epoch in 1..=60 {
            cluster.max_complete_epoch = epoch - 1;
            cluster
                .append(0, create_batch(None, format!("events {epoch}")))
                .unwrap();
            cluster.run_for(epoch_millis);
        }
        let latency = cluster.now().since_origin() - cluster.seal_times[&60];
        assert!(
            latency < Duration::from_millis(max_latency_millis),
            "{latency:?} with epochs of {epoch_millis} ms on {node_count} nodes"
        );
    }
}

const SERIAL_LATENCY_LIMITS: [(u64, u64); 3] = [(150, 900), (400, 900), (1000, 2100)];

#[test]
fn slow_epochs_become_longer_instead_of_queueing() {
    assert_serial_latencies(1, SERIAL_LATENCY_LIMITS);
    assert_serial_latencies(3, [(150, 1200), (400, 1700), (1000, 3500)]);
}

/// A known issue: on several machines, the timer assumes that epochs overlap.
#[test]
#[should_panic(expected = "ms on 3 nodes")]
fn slow_epochs_queue_no_more_on_several_machines_than_on_one() {
    assert_serial_latencies(3, SERIAL_LATENCY_LIMITS);
}

#[test]
fn overload_refuses_only_the_producers_that_cause_it() {
    // Each case offers about ten times the input of steady producers alone.
    for (steady_count, heavy_count, heavy_bytes) in [(3, 1, 3700), (1, 3, 1300), (20, 20, 1900)] {
        let producer_count = steady_count + heavy_count;
        let settings = Settings {
            max_pending_bytes: 40_000 * producer_count as u64,
            ..Settings::default()
        };
        let mut cluster = Cluster::start(1, 3, 1, settings);
        let (mut sequences, mut refusal_count) = (vec![0; producer_count], 0);
        for round in 0..500 {
            // From round 100 on, the workers complete the sealed epochs only every two seconds.
            cluster.is_completion_stalled = round > 100 && round % 100 != 0;
            let request_ids = Vec::from_iter((0..producer_count).map(|index| {
                let (name, sequence) = (index.to_string(), sequences[index]);
                let mut payload = format!("{name} {sequence}").into_bytes();
                payload.resize(
                    if index < steady_count || round < 100 {
                        100
                    } else {
                        heavy_bytes
                    },
                    0,
                );
                cluster.send_request(
                    0,
                    LogRequest::Append(create_batch(Some((&name, sequence)), payload)),
                )
            }));
            cluster.run_for(20);
            for (index, request_id) in request_ids.into_iter().enumerate() {
                match cluster.take_reply(request_id).unwrap() {
                    Ok(_) => sequences[index] += 1,
                    Err(LogError::Overloaded { .. }) if index >= steady_count => refusal_count += 1,
                    Err(error) => {
                        panic!("producer {index} of {producer_count}, round {round}: {error}")
                    }
                }
            }
        }
        assert!(
            (100 * heavy_count..400 * heavy_count).contains(&refusal_count),
            "{refusal_count} refusals"
        );
    }
}
