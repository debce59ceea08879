//! Delays a batch that changes an expensive seed, while hints let the workers prepare it in steps.

use std::time::Duration;

use gyre_model::{EventBatch, SummaryContent};
use gyre_protocol::input::{AppendRequest, BatchKind};
use gyre_social::rank::SeedHint;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout_at};

use super::SocialApi;

/// The longest delay of a batch. The clients wait 10 s for a reply.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(6);

impl SocialApi {
    /// Prepares the seed events of `payload` if that is worthwhile and possible. No result depends on it.
    ///
    /// The workers prepare one batch at a time, so the caller holds the guard until it has appended.
    pub async fn prepare_seeds(&self, payload: &[u8]) -> Option<MutexGuard<'_, ()>> {
        let node = &self.context.node;
        let summary = self.context.epochs.get_last_announced()?;
        let hint = SeedHint::plan(
            &EventBatch::new(payload).ok()?,
            &SummaryContent::decode(&summary.payload).ok()?,
            &node.get_view()?.get_worker_layout(node.cluster()),
        )?;
        let epoch_interval = node.get_cluster_settings()?.get_epoch_interval();
        // A step needs an epoch that the timer seals.
        if epoch_interval.is_zero() || epoch_interval > PREPARATION_TIMEOUT / 4 {
            return None;
        }
        let deadline = Instant::now() + PREPARATION_TIMEOUT;
        let guard = timeout_at(deadline, self.seed_lock.lock()).await.ok()?;
        _ = timeout_at(deadline, self.append_hints(hint, epoch_interval, deadline)).await;
        Some(guard)
    }

    /// Appends `hint` to successive epochs until one step remains, or the log refuses it.
    ///
    /// It need not wait for their completion, because the log bounds the epochs in flight.
    async fn append_hints(&self, mut hint: SeedHint, epoch_interval: Duration, deadline: Instant) {
        let (mut ticks, mut last_epoch) = (interval(epoch_interval), None);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let epoch_count = (deadline - Instant::now()).div_duration_f64(epoch_interval);
            hint.step_count = hint.step_count.min(epoch_count as u32);
            if hint.step_count <= 1 {
                return;
            }
            let request = AppendRequest {
                kind: BatchKind::Hint,
                writer_id: None,
                matches_any_writer: false,
                is_sequence_used: false,
                generation: None,
                producer: None,
                is_initial: false,
                is_removal: false,
                seal_epoch: None,
                event_count: 0,
                payload: hint.encode().into(),
            };
            let Ok(receipt) = self.context.node.append(request).await else {
                return;
            };
            hint.step_count -= u32::from(last_epoch.replace(receipt.epoch) != Some(receipt.epoch));
        }
    }
}
