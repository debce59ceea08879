//! Plans the lifecycle of running job versions: checkpoints, rollouts and rebuilds.

pub(super) mod catch_up;
pub(super) mod checkpoints;
mod merge_shares;
pub(super) mod rebuilds;
pub(super) mod rollouts;
pub(super) mod summary_pause;
