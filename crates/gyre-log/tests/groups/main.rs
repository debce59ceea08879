//! Tests of one Raft group, with control over each message, poll and disk.

mod copy_rate;
mod disk_faults;
mod disk_space;
mod early_commits;
mod lagging_learners;
mod network;
mod protocol;
mod random_schedules;
mod restarts;
