//! The subscriptions of the node's workers to their input.

use std::time::Duration;

use gyre_log::partition::PartitionResponse;
use gyre_protocol::control::ClusterView;
use gyre_protocol::execution::WorkerMessage;
use gyre_protocol::input::{LogError, LogMessage, REQUEST_TIMEOUT, ReadPage, ReadRequest};
use gyre_protocol::{Address, Instant, Outbox, ServiceId};

use super::{LogService, Owner};
use crate::clients::{convert_page, convert_read};
use crate::feed::{PartitionFeed, count_payload_bytes};
use crate::router::PartitionResult;

/// The time after which the read of a pruned epoch is repeated.
const PRUNED_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FeedKey {
    worker: ServiceId,
    partition: usize,
}

impl FeedKey {
    fn is_rebuild(self) -> bool {
        matches!(self.worker, ServiceId::Worker(id) if id.is_rebuild())
    }

    /// Returns whether no completion waits for the worker. Its reads are then paced, because those of
    /// a backlog would delay the seals of the partition's leader.
    fn is_background(self, view: &ClusterView) -> bool {
        matches!(self.worker, ServiceId::Worker(id) if id.generation != view.generation)
    }
}

impl LogService {
    /// Starts, extends or ends the subscription of `worker`, as `message` says.
    pub(super) fn update_feeds(&mut self, worker: ServiceId, message: LogMessage) {
        if let LogMessage::Credit {
            required_epoch,
            through_epoch,
        } = message
        {
            let feeds = self
                .feeds
                .iter_mut()
                .filter(|(key, _)| key.worker == worker);
            return feeds.for_each(|(_, feed)| feed.extend_credit(required_epoch, through_epoch));
        }
        self.feeds.retain(|key, _| key.worker != worker);
        if let LogMessage::Subscribe {
            partitions,
            subscription_id,
            from_epoch,
            through_epoch,
            snapshot,
        } = message
        {
            for partition in partitions.start.min(partitions.end - 1)..partitions.end {
                let read_partition = partitions.contains(&partition).then_some(partition);
                let feed = PartitionFeed::new(
                    subscription_id,
                    read_partition,
                    from_epoch,
                    through_epoch,
                    snapshot,
                );
                self.feeds.insert(FeedKey { worker, partition }, feed);
            }
        }
    }

    /// Asks the leaders of the partitions that the active workers read to expedite their seals.
    pub(super) fn update_read_groups(&mut self) {
        let is_read = |partition| {
            (self.feeds.keys())
                .any(|key| key.partition == partition && !key.is_background(&self.view))
        };
        self.partitions.groups_mut().set_read_groups(is_read);
    }

    /// Passes one page of the local replica to each feed of an active worker that has not received it yet.
    pub(super) fn read_local_pages(&mut self, now: Instant, outbox: &mut Outbox) {
        let pages: Vec<_> = (self.feeds.iter_mut())
            .filter(|(key, _)| !key.is_background(&self.view))
            .filter_map(|(&key, feed)| Some((key, feed.read_local_page(&self.partitions)?)))
            .collect();
        for (key, page) in pages {
            self.deliver_input(now, key, Ok(PartitionResponse::Records(page)), outbox);
        }
    }

    /// Returns the page of a merge's `read` if a local follower has applied all of its epochs.
    ///
    /// Only a leader can tell that a log has lost input, so the first page comes from the leader.
    pub(super) fn read_follower_page(&self, read: ReadRequest) -> Option<ReadPage> {
        let open_epoch = (self.partitions.groups().get_state(read.partition))?.open_epoch();
        (read.cursor.is_some() && read.to_epoch < open_epoch)
            .then(|| (self.partitions).read_sealed_page(read.partition, convert_read(read, false)))?
            .map(convert_page)
    }

    pub(super) fn start_feed_reads(&mut self, now: Instant) {
        let may_background_read = self.rebuild_limiter.get_deadline(now).is_none();
        for (&key, feed) in &mut self.feeds {
            if now < feed.retry_time || key.is_background(&self.view) && !may_background_read {
                continue;
            }
            let read_id = self.next_read_id;
            let leader = self.partitions.groups().get_leader(key.partition);
            let is_follower = leader.is_some_and(|leader| leader != self.context.node_id.0);
            if let Some(request) = feed.start_read(read_id, is_follower) {
                self.next_read_id += 1;
                let owner = Owner::Feed { key, read_id };
                self.router.submit(
                    now,
                    now + REQUEST_TIMEOUT,
                    owner,
                    (key.partition, request),
                    &mut self.peers,
                );
            }
        }
    }

    pub(super) fn handle_feed_result(
        &mut self,
        now: Instant,
        key: FeedKey,
        read_id: u64,
        result: PartitionResult,
        outbox: &mut Outbox,
    ) {
        if (self.feeds.get_mut(&key)).is_some_and(|feed| feed.finish_read(read_id)) {
            self.deliver_input(now, key, result, outbox);
        }
    }

    /// Sends the epochs that `result` completes, or its error, to the worker of the feed `key`.
    fn deliver_input(
        &mut self,
        now: Instant,
        key: FeedKey,
        result: PartitionResult,
        outbox: &mut Outbox,
    ) {
        let Some(feed) = self.feeds.get_mut(&key) else {
            return;
        };
        let deliveries = result.and_then(|response| match response {
            PartitionResponse::Records(mut page) => {
                if !feed.restore_batches(&mut page, self.partitions.groups()) {
                    return Ok(Vec::new());
                }
                if key.is_background(&self.view) {
                    self.rebuild_limiter
                        .charge_bytes(now, count_payload_bytes(&page));
                }
                feed.consume_page(page)
            }
            PartitionResponse::PartCount(part_count) => {
                feed.record_part_count(part_count);
                Ok(Vec::new())
            }
            _ => Ok(Vec::new()),
        });
        let address = Address::new(self.context.node_id, key.worker);
        if let Err(error) = &deliveries
            && (key.is_rebuild()
                || matches!(
                    error,
                    LogError::Pruned { .. }
                        | LogError::Lost(_)
                        | LogError::Refused(_)
                        | LogError::Invalid(_)
                ))
        {
            outbox.send(address, WorkerMessage::InputFailed(error.clone()));
        }
        match deliveries {
            Ok(deliveries) => {
                for delivery in deliveries {
                    outbox.send(address, WorkerMessage::Input(delivery));
                }
            }
            Err(error @ LogError::Pruned { .. }) => {
                // Only the worker knows whether it is behind the committed checkpoint and will restore.
                tracing::warn!(?key, %error, "cannot read a worker's input");
                feed.retry_time = now + PRUNED_RETRY_INTERVAL;
            }
            Err(error @ LogError::Invalid(_)) => {
                tracing::error!(?key, %error, "cannot read a worker's input");
                self.feeds.remove(&key);
            }
            // The read timed out, and the next one repeats it.
            _ => {}
        }
    }
}
