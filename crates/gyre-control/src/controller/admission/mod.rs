//! Decides whether input, a worker or a failover fits the memory and the disks, and reports a lack of capacity.

pub(super) mod capacity;
pub(super) mod epoch_rate;
pub(super) mod failover_reserve;
pub(super) mod load_size;
pub(super) mod memory;
pub(super) mod metadata_space;

use gyre_protocol::control::InstanceReport;

use super::draft::Draft;

/// Input resumes only below this fraction of the threshold, so that it does not flap.
const RESUME_PERCENT: u64 = 95;

/// Iterates over the recent reports of the instances of the deployment that `draft` describes.
fn list_instance_reports<'a>(draft: &'a Draft) -> impl Iterator<Item = &'a InstanceReport> {
    (draft.observations.list_reports(draft.state.now))
        .flat_map(|report| &report.instances)
        .filter(|instance| instance.generation == draft.view.generation)
}
