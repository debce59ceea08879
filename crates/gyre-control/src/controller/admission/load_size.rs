//! The size of an initial load, which the workers see only after all of it is saved.

use gyre_dataflow::LoadLimits;
use gyre_protocol::control::KeySketch;

use super::list_instance_reports;
use crate::controller::draft::Draft;

/// The saved part of the initial load. It is empty once epoch 0 is complete.
pub(crate) struct LoadSize {
    /// Omits the keys that only a node which has since failed or restarted has received.
    key_count: u64,
    event_count: u64,
    limits: Option<LoadLimits>,
}

impl LoadSize {
    pub fn from_reports(draft: &Draft) -> Self {
        let (mut keys, mut event_count) = (KeySketch::default(), 0);
        for report in draft.observations.list_reports(draft.state.now) {
            keys.merge(&report.load_keys);
            if draft.view.is_live(report.node) && report.open_epoch == Some(0) {
                event_count += report.pending_event_count;
            }
        }
        Self {
            key_count: keys.estimate_key_count(),
            event_count,
            limits: list_instance_reports(draft).find_map(|instance| instance.load_limits),
        }
    }

    /// Returns the memory that the base group needs for the keys.
    pub fn estimate_key_bytes(&self) -> u64 {
        (self.limits).map_or(0, |limits| {
            self.key_count.saturating_mul(limits.bytes_per_key)
        })
    }

    /// Returns the reason for refusing input if the load has reached a limit of the job.
    pub fn check_capacity(&self) -> Result<(), String> {
        match self.limits {
            Some(LoadLimits { max_key_count, .. }) if self.key_count >= max_key_count => {
                Err(format!(
                    "the initial load has reached the workers' limit of about {max_key_count} distinct ids; load a smaller graph"
                ))
            }
            Some(LoadLimits {
                max_event_count, ..
            }) if self.event_count >= max_event_count => Err(format!(
                "the initial load has reached the workers' limit of {max_event_count} events; create the cluster with more workers"
            )),
            _ => Ok(()),
        }
    }
}
