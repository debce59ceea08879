//! Asks the other partitions to grant the claims of the local leaders.

use gyre_log::partition::{PartitionRequest, PartitionResponse, SealClaim};
use gyre_protocol::Instant;
use gyre_protocol::input::REQUEST_TIMEOUT;

use super::{LogService, Owner};
use crate::router::PartitionResult;

/// The answers to one claim so far.
pub(super) struct ClaimVote {
    missing_result_count: usize,
    is_granted: bool,
}

impl LogService {
    pub(super) fn submit_claims(&mut self, now: Instant) {
        let partition_count = self.context.cluster.partition_count();
        while let Some(claim) = self.partitions.pop_new_claim() {
            if partition_count == 1 {
                self.partitions.settle_claim(claim, true);
                continue;
            }
            let vote = ClaimVote {
                missing_result_count: partition_count - 1,
                is_granted: true,
            };
            self.claim_votes.insert(claim, vote);
            let SealClaim {
                partition, epoch, ..
            } = claim;
            for other in (0..partition_count).filter(|&other| other != partition) {
                let request = (other, PartitionRequest::ClaimSeal { partition, epoch });
                let (deadline, owner) = (now + REQUEST_TIMEOUT, Owner::Claim(claim));
                (self.router).submit(now, deadline, owner, request, &mut self.peers);
            }
        }
    }

    /// Counts one `result`. Even a denied claim waits for all, so that its repetitions do not pile
    /// up at a partition without a leader.
    pub(super) fn handle_claim_result(&mut self, claim: SealClaim, result: PartitionResult) {
        let Some(vote) = self.claim_votes.get_mut(&claim) else {
            return;
        };
        vote.is_granted &= result == Ok(PartitionResponse::ClaimDecision { is_granted: true });
        vote.missing_result_count -= 1;
        if vote.missing_result_count == 0 {
            self.partitions.settle_claim(claim, vote.is_granted);
            self.claim_votes.remove(&claim);
        }
    }
}
