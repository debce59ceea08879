//! Runs users' binaries as clusters of real processes.

mod backups;
mod deploy;
mod failures;
mod false_declarations;
mod history;
mod identity;
mod kafka;
mod known_issues;
mod longer_windows;
mod parameters;
mod pruned_input;
mod rank_units;
mod replaced_extensions;
mod results;
mod slow_readers;
mod snapshot_rules;
mod snapshots;
mod stored_clusters;
mod upgrades;
mod verification;

use serde_json::{Value, json};

const FAULTY_JOB: &str = env!("CARGO_BIN_EXE_faulty-job");
const MUTUAL_FOLLOWS: &str = env!("CARGO_BIN_EXE_mutual-follows");

fn set_value(key: &str, value: impl Into<Option<i64>>) -> Value {
    json!({"type": "set", "key": key, "value": value.into()})
}
