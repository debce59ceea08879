use std::sync::Arc;

use gyre_service::{Message, Output};
use gyre_storage::SimulatedFileSystem;

use super::*;
use crate::batch_log::BatchLog;
use crate::spill::SpillFiles;

const WINDOW_BYTES: u64 = 4 << 20;
const SUBSCRIBER: InstanceId = (1, NodeId(1));

fn create_publisher() -> BatchPublisher {
    let spill_files =
        SpillFiles::open(Arc::new(SimulatedFileSystem::new(0)), 0, Default::default()).unwrap();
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
    publisher.subscribe(SUBSCRIBER, 0, RoundPosition::start_of(0), false);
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

    (0..4).for_each(|round| publish(&mut publisher, 0, round, 8));
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always),
        (vec![(0, 0), (0, 1)], false)
    );

    publisher.subscribe(SUBSCRIBER, 0, RoundPosition { epoch: 0, round: 2 }, false);
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always),
        (vec![(0, 2), (0, 3)], true)
    );

    publisher.subscribe(SUBSCRIBER, 0, RoundPosition { epoch: 1, round: 1 }, false);
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always),
        (vec![(2, 0)], false)
    );
}

#[test]
fn skipped_batches_are_sent_once_the_subscriber_needs_them() {
    let mut publisher = create_publisher();
    publisher.subscribe(SUBSCRIBER, 0, RoundPosition::start_of(0), true);
    for (round, length) in (0..).zip([1 << 20, 8, 1 << 20]) {
        publish(&mut publisher, 0, round, length);
    }
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always).0,
        [(0, 1)]
    );
    publisher.subscribe(SUBSCRIBER, 0, RoundPosition { epoch: 0, round: 2 }, false);
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always).0,
        [(0, 2)]
    );
}

#[test]
fn skipped_batches_are_discarded_only_once_the_subscriber_has_passed_them() {
    let mut publisher = create_publisher();
    publisher.retention = BatchRetention::new_transient(publisher.retention.log);
    let get_position = |round| RoundPosition { epoch: 0, round };
    publisher.subscribe(SUBSCRIBER, 0, get_position(0), true);
    (0..3).for_each(|round| publish(&mut publisher, 0, round, 1 << 20));
    publisher.reclaim_space(get_position(9)).unwrap();
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always),
        (vec![], true)
    );
    publisher.subscribe(SUBSCRIBER, 0, get_position(1), true);
    publisher.reclaim_space(get_position(9)).unwrap();
    assert!(
        publisher
            .retention
            .has_discarded(SUBSCRIBER.0, get_position(0))
    );
    assert!(publisher.subscribe(SUBSCRIBER, 0, get_position(1), false));
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always).0,
        [(0, 1), (0, 2)]
    );
    // A new session cannot get the discarded batch.
    assert!(!publisher.subscribe(SUBSCRIBER, 1, get_position(0), false));
}

#[test]
fn skipped_link_batches_are_kept_until_the_subscriber_has_passed_them() {
    let mut publisher = create_publisher();
    publisher.retention = BatchRetention::new_transient(publisher.retention.log);
    let (subscriber, start) = ((2, NodeId(2)), RoundPosition::start_of(0));
    publisher.subscribe(subscriber, 0, start, true);
    publisher.publish(subscriber.0, start, 0, vec![0; 1 << 20].into());
    assert_eq!(send_batches(&mut publisher, FlushPolicy::Always).0, []);
    publisher.reclaim_space(RoundPosition::start_of(1)).unwrap();
    assert!(publisher.subscribe(subscriber, 0, start, false));
    assert_eq!(
        send_batches(&mut publisher, FlushPolicy::Always).0,
        [(0, 0)]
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
    assert!(publisher.subscribe(SUBSCRIBER, 0, start, false));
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
    publisher.subscribe(subscribed, 0, get_position(0), false);
    // The group's rounds are far ahead of the links' batch numbers.
    for round in 0..4 {
        publisher.reclaim_space(get_position(100)).unwrap();
        for receiver in [subscribed.0, unsubscribed.0] {
            publisher.publish(receiver, get_position(round), 0, vec![0; 8].into());
        }
        assert!(publisher.subscribe(subscribed, 0, get_position(round), false));
        assert_eq!(
            send_batches(&mut publisher, FlushPolicy::Always).0,
            [(0, round)]
        );
    }
    publisher.reclaim_space(get_position(100)).unwrap();
    assert!(publisher.subscribe(unsubscribed, 0, get_position(0), false));
    assert!(publisher.subscribe(subscribed, 1, get_position(3), false));
    assert!(!publisher.subscribe(subscribed, 2, get_position(2), false));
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
