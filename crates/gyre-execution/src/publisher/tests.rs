use std::sync::Arc;

use gyre_fs::SimulatedFileSystem;
use gyre_protocol::{Message, Output};

use super::*;
use crate::batch_log::BatchLog;
use crate::spill::SpillFiles;

const WINDOW_BYTES: u64 = 4 << 20;
const SUBSCRIBER: InstanceId = (1, NodeId(1));

fn create_publisher() -> BatchPublisher {
    let spill_files = SpillFiles::open_without_reserve(Arc::new(SimulatedFileSystem::new(0)));
    let mut publisher = BatchPublisher::new(
        (0, NodeId(0)),
        0,
        0..2,
        BatchRetention::new(BatchLog::new(spill_files, u64::MAX)),
        &Settings {
            batch_window_bytes: WINDOW_BYTES,
            ..Settings::default()
        },
    );
    publisher.subscribe(SUBSCRIBER, 0, RoundPosition::start_of(0));
    publisher
}

fn publish(publisher: &mut BatchPublisher, epoch: Epoch, round: u32, length: u64) {
    publisher.publish(
        1,
        RoundPosition { epoch, round },
        0,
        vec![0; length as usize].into(),
    );
}

/// Returns the epoch and round of each batch sent, and whether credit was requested.
fn send_batches(
    publisher: &mut BatchPublisher,
    flush_policy: FlushPolicy,
) -> (Vec<(Epoch, u32)>, bool) {
    let mut outbox = Outbox::default();
    publisher.send_batches(flush_policy, &mut outbox).unwrap();
    let (mut sent, mut has_requested_credit) = (Vec::new(), false);
    for output in outbox.drain() {
        if let Output::Send(envelope) = output
            && let Message::Worker(WorkerMessage::Exchange(message)) = envelope.message
            && let ExchangeMessage::Batches {
                fragments,
                needs_credit,
                ..
            } = message
        {
            let batches = fragments.iter().filter(|fragment| fragment.is_last);
            sent.extend(batches.map(|batch| (batch.position.epoch, batch.position.round)));
            has_requested_credit |= needs_credit;
        }
    }
    (sent, has_requested_credit)
}

#[test]
fn younger_epochs_wait_for_the_oldest_epochs_batch() {
    let mut publisher = create_publisher();
    publish(&mut publisher, 1, 0, 8);
    publish(&mut publisher, 2, 0, 8);
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::WithEpoch(0)).0,
        []
    );

    publish(&mut publisher, 0, 5, 8);
    assert_eq!(send_batches(&mut publisher, FlushPolicy::Postponed).0, []);
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::WithEpoch(0)).0,
        [(0, 5), (1, 0), (2, 0)]
    );

    publish(&mut publisher, 1, 1, 8);
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::WithEpoch(0)).0,
        []
    );
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::WithEpoch(1)).0,
        [(1, 1)]
    );
}

#[test]
fn oldest_epoch_has_credit_when_the_window_is_full() {
    let mut publisher = create_publisher();
    publish(&mut publisher, 1, 0, WINDOW_BYTES);
    publish(&mut publisher, 2, 0, 8);
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always),
        (vec![(1, 0)], true)
    );

    (0..4).for_each(|round| publish(&mut publisher, 0, round, 2 << 10));
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always),
        (vec![(0, 0), (0, 1)], false)
    );

    publisher.subscribe(SUBSCRIBER, 0, RoundPosition { epoch: 0, round: 2 });
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always),
        (vec![(0, 2), (0, 3)], true)
    );

    publisher.subscribe(SUBSCRIBER, 0, RoundPosition { epoch: 1, round: 1 });
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always),
        (vec![(2, 0)], false)
    );
}

#[test]
fn small_rounds_of_the_oldest_epoch_need_no_round_trips_when_the_window_is_full() {
    let mut publisher = create_publisher();
    publish(&mut publisher, 1, 0, WINDOW_BYTES);
    send_batches(&mut publisher, FlushPolicy::Always);
    (0..40).for_each(|round| publish(&mut publisher, 0, round, 64));
    let expected = Vec::from_iter((0..32).map(|round| (0, round)));
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always).0,
        expected
    );
}

#[test]
fn lagging_instance_omits_consumed_rounds_until_they_are_requested() {
    let mut publisher = create_publisher();
    publisher.acknowledge_round(SUBSCRIBER, RoundPosition { epoch: 0, round: 2 });
    (0..3).for_each(|round| publish(&mut publisher, 0, round, 8));
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always).0,
        [(0, 2)]
    );
    publisher.subscribe(SUBSCRIBER, 0, RoundPosition { epoch: 0, round: 1 });
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always).0,
        [(0, 1), (0, 2)]
    );
}

#[test]
fn transient_batches_are_kept_until_their_receiver_has_subscribed() {
    let mut publisher = create_publisher();
    publisher.retention = BatchRetention::new_transient(publisher.retention.log);
    publisher.retain_subscribers(|_| false);
    publish(&mut publisher, 0, 0, 8);
    let [start, end] = [0, 1].map(RoundPosition::start_of);
    publisher.reclaim_space(end).unwrap();
    assert!(publisher.subscribe(SUBSCRIBER, 0, start));
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always).0,
        [(0, 0)]
    );
    publisher.reclaim_space(end).unwrap();
    assert_eq!(publisher.retention.log.resident_byte_count(), 0);
}

#[test]
fn link_batches_are_discarded_only_once_their_receiver_has_them() {
    let mut publisher = create_publisher();
    publisher.retention = BatchRetention::new_transient(publisher.retention.log);
    let [subscribed, unsubscribed] = [(2, NodeId(2)), (3, NodeId(3))];
    let get_position = |round| RoundPosition { epoch: 0, round };
    publisher.subscribe(subscribed, 0, get_position(0));
    // The group's rounds are far ahead of the links' batch numbers.
    for round in 0..4 {
        publisher.reclaim_space(get_position(100)).unwrap();
        for receiver in [subscribed.0, unsubscribed.0] {
            publisher.publish(receiver, get_position(round), 0, vec![0; 8].into());
        }
        assert!(publisher.subscribe(subscribed, 0, get_position(round)));
        assert_eq!(
            send_batches(&mut publisher, FlushPolicy::Always).0,
            [(0, round)]
        );
    }
    publisher.reclaim_space(get_position(100)).unwrap();
    assert!(publisher.subscribe(unsubscribed, 0, get_position(0)));
    assert!(publisher.subscribe(subscribed, 1, get_position(3)));
    assert!(!publisher.subscribe(subscribed, 2, get_position(2)));
}

#[test]
fn subscriber_that_keeps_pace_is_never_asked_for_credit() {
    let mut publisher = create_publisher();
    for round in 0..40 {
        publish(&mut publisher, 0, round, WINDOW_BYTES / 8);
        assert_eq!(
            send_batches(&mut publisher, FlushPolicy::Always),
            (vec![(0, round)], false)
        );
        publisher.acknowledge_round(SUBSCRIBER, RoundPosition { epoch: 0, round });
    }
}
