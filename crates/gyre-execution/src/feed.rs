//! An instance's subscription to its partitions of the input log.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};

use gyre_dataflow::{Epoch, EpochInput, InputBatch};
use gyre_protocol::control::InputSnapshot;
use gyre_protocol::input::{BatchKind, InputDelivery, LogError, LogMessage};
use gyre_protocol::{Address, Outbox, ServiceContext};

/// Takes sealed epochs from the local Log service, as many as can be in flight.
pub struct InputFeed {
    log: Address,
    subscription_id: u64,
    first_partition: usize,
    /// The epochs that some other partition has not delivered yet, from `first_partition` on.
    queues: Vec<VecDeque<InputDelivery>>,
    #[cfg(feature = "injected-bugs")]
    from_epoch: Epoch,
    max_epochs_in_flight: Epoch,
    /// The last epoch that the Log service may deliver.
    through_epoch: Epoch,
    /// The limit of `through_epoch`.
    pub last_epoch: Epoch,
    /// The last epoch that the Log service delivers whatever its size.
    required_epoch: Epoch,
    /// The payload bytes that have arrived of each epoch from `required_epoch` on.
    byte_counts: BTreeMap<Epoch, usize>,
    /// The error of the last read, if it has failed.
    pub error: Option<LogError>,
}

impl InputFeed {
    /// Subscribes to `epochs` of `partitions`. A `snapshot` is the input of the first epoch.
    pub fn subscribe(
        context: &ServiceContext,
        partitions: Range<usize>,
        subscription_id: u64,
        epochs: RangeInclusive<Epoch>,
        snapshot: Option<InputSnapshot>,
        outbox: &mut Outbox,
    ) -> Self {
        let (from_epoch, last_epoch) = epochs.into_inner();
        let log = Address::log(context.node_id);
        let max_epochs_in_flight = context.settings.max_epochs_in_flight as Epoch;
        let through_epoch = last_epoch.min(from_epoch + max_epochs_in_flight);
        outbox.send(
            log,
            LogMessage::Subscribe {
                partitions: partitions.clone(),
                subscription_id,
                from_epoch,
                through_epoch,
                snapshot,
            },
        );
        Self {
            log,
            subscription_id,
            first_partition: partitions.start,
            queues: vec![VecDeque::new(); partitions.len().max(1)],
            #[cfg(feature = "injected-bugs")]
            from_epoch,
            max_epochs_in_flight,
            through_epoch,
            last_epoch,
            required_epoch: from_epoch,
            byte_counts: BTreeMap::new(),
            error: None,
        }
    }

    /// Returns the input of the next epoch, if `delivery` is the last part of it to arrive.
    pub fn accept_delivery(&mut self, delivery: InputDelivery) -> Option<EpochInput> {
        if delivery.subscription_id != self.subscription_id {
            return None;
        }
        self.error = None;
        *self.byte_counts.entry(delivery.epoch).or_default() += delivery.count_payload_bytes();
        let mut input = EpochInput {
            epoch: delivery.epoch,
            batches: Vec::new(),
            checkpoint: false,
        };
        let index = delivery
            .partition
            .map_or(0, |partition| partition - self.first_partition);
        self.queues[index].push_back(delivery);
        if self.queues.iter().any(VecDeque::is_empty) {
            return None;
        }
        for delivery in self.queues.iter_mut().filter_map(VecDeque::pop_front) {
            input.checkpoint |= delivery.checkpoint;
            input.batches.extend(
                (delivery.batches.into_iter()).map(|batch| match batch.kind {
                    BatchKind::Events | BatchKind::SnapshotPart | BatchKind::Definitions => {
                        InputBatch::new(batch.offset, batch.event_count, batch.payload)
                    }
                    BatchKind::Hint => InputBatch::new_hint(batch.payload),
                }),
            );
        }
        #[cfg(feature = "injected-bugs")]
        {
            use gyre_log::injected_bugs::{InjectedBug, is_injected};
            if is_injected(InjectedBug::SkipReplay)
                && input.epoch > 0
                && input.epoch == self.from_epoch
            {
                input.batches.clear();
            }
        }
        Some(input)
    }

    /// Requires the first of `epochs`, and allows those that can be in flight together with the last.
    ///
    /// Credit is granted once half of its epochs or bytes are used, so that few epochs wake the Log
    /// service.
    pub fn grant_credit(&mut self, epochs: RangeInclusive<Epoch>, outbox: &mut Outbox) {
        let (required_epoch, last_epoch) = epochs.into_inner();
        let get_limit =
            |factor| (self.last_epoch).min(last_epoch + factor * self.max_epochs_in_flight);
        let needs_bytes = required_epoch > self.required_epoch
            && self.byte_counts.values().sum::<usize>() >= LogMessage::READ_AHEAD_BYTES / 2;
        if needs_bytes || self.through_epoch < get_limit(1) {
            self.through_epoch = self.through_epoch.max(get_limit(2));
            self.required_epoch = self.required_epoch.max(required_epoch);
            self.byte_counts = self.byte_counts.split_off(&self.required_epoch);
            outbox.send(
                self.log,
                LogMessage::Credit {
                    required_epoch: self.required_epoch,
                    through_epoch: self.through_epoch,
                },
            );
        }
    }
}
