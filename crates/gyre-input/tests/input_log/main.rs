//! Runs Log services alone, on simulated disks and a simulated network, with the test standing in
//! for the controller, the workers and the clients.

mod archive;
mod archive_erasure;
mod cluster;
mod contract;
mod deletions;
mod faults;
mod follower_feeds;
mod history;
mod memory_budget;
mod overload;
mod pipeline;
mod producers;
mod random_faults;
mod seal_timer;
mod whole_epochs;
mod workload;
