//! Summaries that worker 0 has produced and the metadata group has not yet committed.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::control::{ClusterView, MAX_SUMMARIES_PER_REPLY, SummaryOffer, limit_summaries};
use gyre_protocol::execution::WorkerMessage;
use gyre_protocol::{Address, Epoch, Instant, NodeId, Outbox};

use super::feed::MetadataFeed;

/// Every node on the path to the leader keeps an offer, and repeats it, until it is announced.
///
/// It then compares the offer with the committed summary. If they differ, the job is not
/// deterministic, and the instance that made the offer is stopped.
pub(super) struct Offers {
    retry_interval: Duration,
    summaries: BTreeMap<Epoch, SummaryOffer>,
    /// The offers that arrived after the one in `summaries`. They are compared, but not sent on.
    later_offers: BTreeMap<(Epoch, NodeId), SummaryOffer>,
    first_unsent_epoch: Epoch,
    /// When to send everything again unless the oldest offer has been announced.
    retry_at: Instant,
}

impl Offers {
    pub fn new(retry_interval: Duration) -> Self {
        Self {
            retry_interval,
            summaries: BTreeMap::new(),
            later_offers: BTreeMap::new(),
            first_unsent_epoch: 0,
            retry_at: Instant::ZERO,
        }
    }

    /// Records `summary`, which may repeat an earlier offer or an announced epoch.
    pub fn add_summary(
        &mut self,
        now: Instant,
        feed: &MetadataFeed,
        summary: SummaryOffer,
        outbox: &mut Outbox,
    ) {
        let epoch = summary.epoch;
        let get_order = |offer: &SummaryOffer| compare_with_active(offer.generation, feed.view());
        let offer = self.get_summary(epoch);
        // Replaced workers may not have learned of their successors yet.
        if get_order(&summary)
            < offer
                .map_or(Ordering::Equal, get_order)
                .max(Ordering::Equal)
        {
            return;
        }
        match offer.filter(|it| it.generation == summary.generation) {
            _ if epoch < feed.position().next_epoch => compare_offer(&summary, feed, outbox),
            Some(earlier) if *earlier == summary => {}
            Some(_) => drop(self.later_offers.insert((epoch, summary.node), summary)),
            None => {
                if self.summaries.is_empty() {
                    self.retry_at = now + self.retry_interval;
                }
                self.first_unsent_epoch = self.first_unsent_epoch.min(epoch);
                self.summaries.insert(epoch, summary);
            }
        }
    }

    pub fn get_summary(&self, epoch: Epoch) -> Option<&SummaryOffer> {
        self.summaries.get(&epoch)
    }

    /// Compares and drops the offers of the epochs that `feed` has announced.
    pub fn discard_announced(&mut self, now: Instant, feed: &MetadataFeed, outbox: &mut Outbox) {
        let next_epoch = feed.position().next_epoch;
        for (_, offer) in self.summaries.extract_if(..next_epoch, |_, _| true) {
            compare_offer(&offer, feed, outbox);
            self.retry_at = now + self.retry_interval;
        }
        for (_, offer) in (self.later_offers).extract_if(..(next_epoch, NodeId(0)), |_, _| true) {
            compare_offer(&offer, feed, outbox);
        }
    }

    /// Makes [`Self::take_unsent`] start over, because the path to the leader has changed.
    pub fn expedite_retry(&mut self) {
        self.first_unsent_epoch = 0;
    }

    /// Returns the offers to send to the parent now.
    pub fn take_unsent(&mut self, now: Instant) -> Vec<SummaryOffer> {
        if now >= self.retry_at {
            self.retry_at = now + self.retry_interval;
            self.expedite_retry();
        }
        // Later offers wait until earlier ones are announced, which bounds the bytes in flight.
        let oldest_offers = self.summaries.values().take(MAX_SUMMARIES_PER_REPLY);
        let unsent = limit_summaries(oldest_offers, |summary| &summary.payload)
            .filter(|summary| summary.epoch >= self.first_unsent_epoch);
        let unsent: Vec<_> = unsent.cloned().collect();
        if let Some(last) = unsent.last() {
            self.first_unsent_epoch = last.epoch + 1;
        }
        unsent
    }
}

/// Tells the active instance that made `offer` if `feed` has another summary of its epoch.
fn compare_offer(offer: &SummaryOffer, feed: &MetadataFeed, outbox: &mut Outbox) {
    if offer.generation == feed.view().generation
        && (feed.get_summary(offer.epoch)).is_some_and(|it| it.payload != offer.payload)
    {
        let worker = Address::worker(offer.node, offer.generation, 0);
        outbox.send(worker, WorkerMessage::SummaryDiffers(offer.epoch));
    }
}

/// Returns whether `generation`, whose workers have been active, precedes or follows that of `view`.
fn compare_with_active(generation: u64, view: &ClusterView) -> Ordering {
    let candidate = view.get_pending_rollout().and_then(|it| it.other.as_ref());
    if generation == view.generation {
        Ordering::Equal
    } else if generation > view.version || candidate.is_some_and(|it| it.generation == generation) {
        Ordering::Greater
    } else {
        Ordering::Less
    }
}
