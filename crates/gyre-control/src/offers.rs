//! Summaries that worker 0 has produced and the metadata group has not yet committed.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use gyre_service::control::{ClusterView, MAX_SUMMARIES_PER_REPLY, SummaryOffer, limit_summaries};
use gyre_service::{Epoch, Fatal, Instant};

use super::feed::MetadataFeed;

/// Every node on the path to the leader keeps an offer, and repeats it, until it is announced.
pub(super) struct Offers {
    retry_interval: Duration,
    summaries: BTreeMap<Epoch, SummaryOffer>,
    first_unsent_epoch: Epoch,
    /// When to send everything again unless the oldest offer has been announced.
    retry_at: Instant,
}

impl Offers {
    pub fn new(retry_interval: Duration) -> Self {
        Self {
            retry_interval,
            summaries: BTreeMap::new(),
            first_unsent_epoch: 0,
            retry_at: Instant::ZERO,
        }
    }

    /// Records `summary`, which may repeat an earlier offer or an announced epoch.
    ///
    /// # Errors
    ///
    /// Fails if the payload differs from the earlier one. The job is then not deterministic, so
    /// recovery cannot be trusted.
    pub fn add_summary(
        &mut self,
        now: Instant,
        feed: &MetadataFeed,
        summary: SummaryOffer,
    ) -> Result<(), Fatal> {
        let epoch = summary.epoch;
        let get_order = |offer: &SummaryOffer| compare_with_active(offer.generation, feed.view());
        let offer = self.get_summary(epoch);
        // Replaced workers may not have learned of their successors yet.
        if get_order(&summary)
            < offer
                .map_or(Ordering::Equal, get_order)
                .max(Ordering::Equal)
        {
            return Ok(());
        }
        let offer = offer.filter(|it| it.generation == summary.generation);
        let announced_payload = feed.get_summary(epoch).map(|earlier| &earlier.payload);
        match announced_payload.or(offer.map(|earlier| &earlier.payload)) {
            Some(payload) if *payload != summary.payload => {
                return Err(Fatal::new(format_args!(
                    "the job is nondeterministic: two runs produced different summaries for epoch \
                     {epoch}; TestJob::check_determinism names the operator"
                )));
            }
            None if epoch >= feed.position().next_epoch => {
                if self.summaries.is_empty() {
                    self.retry_at = now + self.retry_interval;
                }
                self.first_unsent_epoch = self.first_unsent_epoch.min(epoch);
                self.summaries.insert(epoch, summary);
            }
            _ => {}
        }
        Ok(())
    }

    pub fn get_summary(&self, epoch: Epoch) -> Option<&SummaryOffer> {
        self.summaries.get(&epoch)
    }

    /// Drops the offers before `next_epoch`.
    pub fn discard_announced(&mut self, now: Instant, next_epoch: Epoch) {
        while let Some(entry) = self
            .summaries
            .first_entry()
            .filter(|entry| *entry.key() < next_epoch)
        {
            entry.remove();
            self.retry_at = now + self.retry_interval;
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
