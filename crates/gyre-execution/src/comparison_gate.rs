//! Keeps an instance from answering queries of replayed epochs that worker 0 has not compared.
//!
//! Only worker 0 can compare an epoch with its stored summary, and the other workers may retire the
//! epoch first. So each new instance of the base group asks worker 0 for its first uncompared epoch,
//! until the answer is that no stored summary remains.

use gyre_dataflow::Epoch;
use gyre_protocol::control::{ClusterView, DeploymentRole};
use gyre_protocol::execution::WorkerMessage;
use gyre_protocol::{Address, Outbox};

/// What one instance knows about the comparisons of worker 0.
#[derive(Default)]
pub struct ComparisonGate {
    first_uncompared_epoch: Epoch,
}

impl ComparisonGate {
    /// Returns the first epoch that queries may not read, or [`Epoch::MAX`] if there is none.
    pub fn get_first_uncompared_epoch(&self) -> Epoch {
        self.first_uncompared_epoch
    }

    /// Records an answer of either instance of worker 0.
    pub fn record_answer(&mut self, first_uncompared_epoch: Epoch) {
        self.first_uncompared_epoch = self.first_uncompared_epoch.max(first_uncompared_epoch);
    }

    /// Asks worker 0 on behalf of the instance `session` of `worker`, if that needs an answer.
    pub fn send_request(
        &self,
        worker: usize,
        session: u64,
        view: &ClusterView,
        outbox: &mut Outbox,
    ) {
        if self.first_uncompared_epoch == Epoch::MAX
            || !(1..view.count_base_workers()).contains(&worker)
            || view.get_role() == DeploymentRole::Candidate
        {
            return;
        }
        for node in view.workers[0].instances().filter(|&it| view.is_live(it)) {
            let message = WorkerMessage::GetUncomparedEpoch { session };
            outbox.send(Address::worker(node, view.generation, 0), message);
        }
    }
}
