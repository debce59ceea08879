//! Tests that run the `gyre` binary as separate processes and use it over HTTP.

mod access;
mod archive;
mod backups;
mod certificates;
mod changes;
mod closed_output;
mod command_line;
mod deploy;
mod environment;
mod exports;
mod formats;
mod groups;
mod history;
mod hostile;
mod input;
#[cfg(feature = "kafka")]
mod kafka;
mod limits;
mod lost_checkpoints;
mod lost_disks;
mod membership;
mod memory;
mod monitoring;
mod producers;
mod queries;
mod recovery;
mod restored_readers;
mod scenarios;
mod seeds;
mod settings;
mod stored_clusters;
mod subscriptions;
mod support;
mod tools;
mod undeclared_input;
mod worker_copies;
