//! The record of the options that nodes run with, and that have not changed their settings.
//!
//! Such an option is **pending**: it takes effect once enough members have it. A command for its key
//! is newer, and makes it **overridden**: it has no effect for as long as any member keeps it. The
//! record is committed, so it includes the options of nodes that are down during the command.

use super::{ClusterSettings, SettingValues, SettingsProposal};

/// Distinguishes the records from the keys of settings in [`ClusterSettings::agreed_values`].
const RECORD_PREFIX: &str = "option.";

const PENDING: &str = "pending";
const OVERRIDDEN: &str = "overridden";

fn format_record_key(key: &str, value: &str) -> String {
    format!("{RECORD_PREFIX}{key}={value}")
}

/// Returns the option's key and value, if `record_key` is that of a record.
pub(super) fn parse_record_key(record_key: &str) -> Option<(&str, &str)> {
    record_key.strip_prefix(RECORD_PREFIX)?.split_once('=')
}

/// Returns whether `records` override the option that sets `key` to `value`.
pub(super) fn is_overridden(records: &SettingValues, key: &str, value: &str) -> bool {
    (records.get(&format_record_key(key, value))).is_some_and(|state| state == OVERRIDDEN)
}

impl ClusterSettings {
    /// Records that a member has the option that sets `key` to `value`, without enough others.
    pub fn record_pending_option(&mut self, key: &str, value: &str) {
        let record = self.agreed_values.entry(format_record_key(key, value));
        record.or_insert_with(|| PENDING.to_owned());
    }

    /// Iterates over the keys and values of the pending and the overridden options.
    pub fn iterate_recorded_options(&self) -> impl Iterator<Item = (&str, &str)> {
        (self.agreed_values.keys()).filter_map(|record_key| parse_record_key(record_key))
    }

    /// Keeps the records of the options for whose key and value `predicate` holds.
    pub fn retain_recorded_options(&mut self, predicate: impl Fn(&str, &str) -> bool) {
        self.agreed_values.retain(|record_key, _| {
            parse_record_key(record_key).is_none_or(|(key, value)| predicate(key, value))
        });
    }

    /// Overrides the pending options of `key`.
    pub(super) fn override_options(&mut self, key: &str) {
        for (record_key, state) in &mut self.agreed_values {
            if parse_record_key(record_key).is_some_and(|(option_key, _)| option_key == key) {
                OVERRIDDEN.clone_into(state);
            }
        }
    }
}

impl SettingsProposal {
    /// Proposes that the cluster start with the option that sets `key` to `value` overridden.
    pub fn override_option(&mut self, key: &str, value: &str) {
        (self.stored_values).insert(format_record_key(key, value), OVERRIDDEN.to_owned());
    }
}
