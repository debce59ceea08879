//! Batches that end their epoch.

use std::time::Duration;

use gyre_service::input::{AppendRequest, LogError, LogRequest, LogResponse};
use gyre_service::{Epoch, Settings};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::cluster::Cluster;
use crate::workload::create_batch;

const CLUSTER_SIZE: usize = 5;

fn start_cluster(seed: u64) -> Cluster {
    let settings = Settings {
        epoch_interval: Duration::ZERO,
        ..Settings::default()
    };
    Cluster::start(seed, CLUSTER_SIZE, 4, settings)
}

/// Returns the batch of `epoch`. Each producer sends three consecutive epochs.
fn create_epoch_batch(epoch: Epoch) -> AppendRequest {
    let producer = format!("replay@{}", (epoch - 1) / 3);
    AppendRequest {
        seal_epoch: Some(epoch),
        ..create_batch(Some((&producer, (epoch - 1) % 3)), epoch.to_string())
    }
}

#[test]
fn pipelined_epochs_keep_their_batches_while_nodes_crash() {
    const LAST_EPOCH: Epoch = 18;
    for seed in 0..12 {
        let mut cluster = start_cluster(seed);
        let mut unsaved_epochs: Vec<Epoch> = (1..=LAST_EPOCH).collect();
        for attempt in 0..10 {
            unsaved_epochs.shuffle(&mut cluster.random);
            let mut send_epoch = |&epoch| {
                let node = cluster.random.random_range(0..CLUSTER_SIZE);
                cluster.send_request(node, LogRequest::Append(create_epoch_batch(epoch)))
            };
            let request_ids: Vec<_> = unsaved_epochs.iter().map(&mut send_epoch).collect();
            if attempt < 3 {
                let (delay, node) = (cluster.random.random_range(0..25), seed as usize + attempt);
                cluster.run_for(delay);
                cluster.crash_node(node % CLUSTER_SIZE);
                cluster.run_for(1_500);
                cluster.start_node(node % CLUSTER_SIZE);
            }
            cluster.run_for(500);
            let mut replies = request_ids.into_iter().map(|id| cluster.take_reply(id));
            unsaved_epochs.retain(|&epoch| match replies.next().flatten() {
                Some(Ok(LogResponse::Appended(receipt))) => {
                    assert_eq!(receipt.epoch, epoch, "seed {seed}");
                    false
                }
                None | Some(Err(LogError::Refused(_) | LogError::OutcomeUnknown(_))) => true,
                reply => panic!("seed {seed}: epoch {epoch} got {reply:?}"),
            });
            if unsaved_epochs.is_empty() {
                break;
            }
        }
        assert!(unsaved_epochs.is_empty(), "seed {seed}: {unsaved_epochs:?}");
        cluster.replay_log(0);
        cluster.wait_until_complete(LAST_EPOCH);
        for epoch in 1..=LAST_EPOCH {
            let receipt = cluster.history.find_batch(&epoch.to_string().into());
            assert_eq!(receipt.map(|it| it.epoch), Some(epoch), "seed {seed}");
        }
        assert_eq!(cluster.complete_epoch(), Some(LAST_EPOCH));
    }
}

#[test]
fn batch_for_a_sealed_or_unopened_epoch_is_not_saved() {
    let mut cluster = start_cluster(1);
    assert_eq!(cluster.seal(0, None), Ok(1));
    assert_eq!(
        cluster.append(0, create_epoch_batch(1)),
        Err(LogError::EpochSealed {
            epoch: 1,
            open_epoch: 2
        })
    );
    let reply = cluster.append(0, create_epoch_batch(4));
    assert!(matches!(reply, Err(LogError::Refused(_))), "{reply:?}");
    for epoch in 2..=4 {
        assert_eq!(cluster.seal(0, None), Ok(epoch));
    }
    cluster.wait_until_complete(4);
    assert_eq!(cluster.history.find_batch(&"1".into()), None);
    assert_eq!(cluster.history.find_batch(&"4".into()), None);
}
