//! Batches that end their epoch.

use std::time::Duration;

use gyre_protocol::input::{AppendRequest, LogError, LogRequest, LogResponse};
use gyre_protocol::{Epoch, Settings};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::cluster::Cluster;
use crate::contract::create_manual_settings;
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

/// Returns a batch for `partition` that seals `epoch`.
fn create_final_batch(partition: usize, epoch: Epoch) -> AppendRequest {
    let producer = format!("epoch-{epoch}@{partition}");
    AppendRequest {
        seal_epoch: Some(epoch),
        ..create_batch(Some((&producer, 0)), producer.clone())
    }
}

#[test]
fn receipt_follows_the_seal_on_every_partition() {
    let mut cluster = start_cluster(1);
    for epoch in 1..=40 {
        let [first_leader, second_leader] = [1, 2].map(|it| cluster.find_leader(it).unwrap());
        (cluster.append(first_leader, create_final_batch(1, epoch))).unwrap();
        // Each worker reads its partition on the leader, so a committed seal reaches it at once.
        cluster.run_for(2);
        assert_eq!(cluster.history.count_complete_epochs(), epoch + 1);
        let batch = create_batch(Some(("later@2", epoch - 1)), format!("after {epoch}"));
        assert_eq!(
            cluster.append(second_leader, batch).unwrap().epoch,
            epoch + 1
        );
    }
}

#[test]
fn one_of_several_concurrent_batches_seals_an_epoch() {
    for seed in 0..4 {
        let mut cluster = start_cluster(seed);
        for epoch in 1..=30 {
            let request_ids = [0, 1, 2, 3].map(|index| {
                let delay = cluster.random.random_range(0..4);
                cluster.run_for(delay);
                let node = cluster.random.random_range(0..CLUSTER_SIZE);
                let batch = create_final_batch((index + epoch as usize) % 4, epoch);
                cluster.send_request(node, LogRequest::Append(batch))
            });
            cluster.run_for(200);
            let replies = request_ids.map(|id| cluster.take_reply(id).unwrap());
            let expected_error = Err(LogError::EpochSealed {
                epoch,
                open_epoch: epoch + 1,
            });
            let conflict_count = replies.iter().filter(|&it| *it == expected_error).count();
            assert!(
                conflict_count == 3 && replies.iter().any(Result::is_ok),
                "seed {seed}: epoch {epoch} got {replies:?}"
            );
        }
    }
}

#[test]
fn batch_that_expires_during_the_initial_load_is_never_saved() {
    let mut cluster = Cluster::new(1, 3, 3, create_manual_settings());
    let reply = cluster.append(1, create_final_batch(1, 1));
    assert!(matches!(reply, Err(LogError::Refused(_))), "{reply:?}");
    assert_eq!(cluster.seal(0, Some(0)), Ok(0));
    cluster.run_for(1000);
    assert_eq!(cluster.seal(0, None), Ok(1));
}

/// A batch above the limit of an append message is replicated one round trip before its seal.
#[test]
fn failover_between_a_batch_and_its_seal_admits_no_later_batch() {
    let first_batch = AppendRequest {
        payload: vec![b'a'; 600 << 10].into(),
        ..create_final_batch(1, 1)
    };
    let mut saved_count = 0;
    for delay in 0..24 {
        let mut cluster = start_cluster(delay);
        let leader = cluster.find_leader(1).unwrap();
        let other_node = (leader + 1) % CLUSTER_SIZE;
        // The request ends with its node, so nothing repeats it.
        cluster.send_request(leader, LogRequest::Append(first_batch.clone()));
        cluster.run_for(delay);
        cluster.stop_node(leader, true);
        cluster.run_for(3000);

        let later_batch = create_batch(Some(("later@1", 0)), "later");
        let later_epoch = cluster.append(other_node, later_batch).unwrap().epoch;
        let second_reply = cluster.append(other_node, create_final_batch(2, 1));
        let retry_reply = cluster.append(other_node, first_batch.clone());
        assert_ne!(
            retry_reply.is_ok(),
            second_reply.is_ok(),
            "delay {delay}: got {retry_reply:?} and {second_reply:?}"
        );
        let expected_epoch = 1 + u64::from(retry_reply.is_ok());
        assert_eq!(later_epoch, expected_epoch, "delay {delay}");
        saved_count += u64::from(retry_reply.is_ok());
    }
    assert!((1..24).contains(&saved_count), "saved_count {saved_count}");
}
