//! Tests that run the `gyre` binary as separate processes and use it over HTTP.

mod access;
mod command_line;
mod history;
mod input;
mod membership;
mod memory;
mod monitoring;
mod queries;
mod recovery;
mod subscriptions;
mod support;
mod tools;
