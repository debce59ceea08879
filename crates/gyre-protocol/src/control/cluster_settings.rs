//! The settings that affect results, deletion or access, as committed by the metadata group.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{BuildDeclaration, ClusterView, ControlError};
use crate::Settings;

/// Values by key, as canonical text. An empty value means that the key is unset.
pub type SettingValues = BTreeMap<String, String>;

/// Command-line options, each as the key and the value that it sets.
pub type OptionSet = BTreeSet<(String, String)>;

/// The settings that every node of a cluster applies, whatever its own files say.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterSettings {
    /// Increases with every change.
    pub version: u64,
    /// The keys that are set.
    pub values: SettingValues,
    /// Whether the nodes' files have been evaluated for good. Until then, a key on which they
    /// disagree is unset, and a further node can still decide it.
    pub is_final: bool,
    /// The value on which the nodes' files or options last agreed, for each key that is decided.
    /// Options count only if they differ from it, so an unchanged command line reverts nothing.
    pub agreed_values: SettingValues,
    /// The options that take effect once enough members have them, those of down nodes included.
    pub pending_options: OptionSet,
    /// The options that were pending when a command set their key. The command is newer, so they have
    /// no effect for as long as any member keeps them.
    pub overridden_options: OptionSet,
}

/// The settings that one node's files and command line ask for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SettingsProposal {
    /// The values in the node's files. They count only until the settings are final.
    pub stored_values: SettingValues,
    /// The values on the node's command line.
    pub option_values: SettingValues,
    /// The hash of the executable, if it contains a user's job.
    pub job_build: Option<String>,
    /// Set if the user has declared `job_build` equivalent to the active binary.
    #[serde(skip)]
    pub build_declaration: Option<BuildDeclaration>,
    /// The index of that binary, which the node's Control service takes from a confirmed view.
    pub equivalent_binary: Option<usize>,
    /// Whether the node may run although no job version has `job_build` yet.
    pub is_upgrade: bool,
    /// How the executable relates to the job that the cluster was created with.
    pub first_job: FirstJob,
}

/// How an executable relates to the job that its cluster was created with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FirstJob {
    /// Its own job has the same identity.
    #[default]
    Own,
    /// That is the built-in job, which the executable extends.
    BuiltIn,
    /// It does not contain that job.
    Missing,
}

/// Who has confirmed a node's settings since its process started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SettingsSource {
    /// Nobody. They are as old as the node's disk.
    Disk,
    /// Another node, which had no newer ones.
    Peer,
    /// The metadata group.
    Quorum,
}

impl ClusterSettings {
    /// The time between seals, in milliseconds.
    pub const EPOCH_INTERVAL: &str = "epochs.interval_ms";
    /// The age at which epochs are pruned.
    pub const MAX_AGE: &str = "retention.max_age";
    /// Where old input is archived.
    pub const ARCHIVE_URL: &str = "archive_url";
    /// The id that the store of [`Self::ARCHIVE_URL`] has, once a node has proposed one for that value.
    pub const ARCHIVE_ID: &str = "archive_id";
    /// The last [`Self::ARCHIVE_ID`] before the URL changed. Only a store that has it gets the next id.
    pub const PREVIOUS_ARCHIVE_ID: &str = "previous_archive_id";
    /// The number of changes of [`Self::ARCHIVE_URL`].
    const ARCHIVE_GENERATION: &str = "archive_generation";
    /// The comma-separated origins whose web pages may call the API.
    pub const ALLOWED_ORIGINS: &str = "allowed_origins";
    /// The comma-separated builds of a user's job with which the cluster was created.
    pub const JOB_BUILDS: &str = "job_builds";
    /// Precedes the hash of a token in the key that holds its scope.
    pub const TOKEN_PREFIX: &str = "token.";

    /// Returns the value of `key`, which is empty if it is unset.
    pub fn get_value(&self, key: &str) -> &str {
        self.values.get(key).map_or("", String::as_str)
    }

    /// Returns whether the nodes' vote has decided [`Self::JOB_BUILDS`].
    pub fn has_job_builds(&self) -> bool {
        self.is_final || self.agreed_values.contains_key(Self::JOB_BUILDS)
    }

    /// Returns whether the comma-separated value of `key` includes `element`.
    pub fn has_element(&self, key: &str, element: &str) -> bool {
        self.list_elements(key).any(|other| other == element)
    }

    pub(super) fn list_elements(&self, key: &str) -> impl Iterator<Item = &str> {
        self.get_value(key).split_terminator(',')
    }

    /// Returns the time between seals. Zero means that an epoch is sealed only on request.
    pub fn get_epoch_interval(&self) -> Duration {
        match self.get_value(Self::EPOCH_INTERVAL).parse() {
            Ok(milliseconds) => Duration::from_millis(milliseconds),
            Err(_) if self.is_final => Settings::default().epoch_interval,
            // A seal cannot be undone.
            Err(_) => Duration::ZERO,
        }
    }

    /// Returns the age at which epochs are pruned, if there is one.
    pub fn get_max_age(&self) -> Option<Duration> {
        humantime::parse_duration(self.get_value(Self::MAX_AGE)).ok()
    }

    /// Returns the number of changes of [`Self::ARCHIVE_URL`].
    pub fn get_archive_generation(&self) -> u64 {
        self.get_value(Self::ARCHIVE_GENERATION)
            .parse()
            .unwrap_or(0)
    }

    /// Retires the archive's id, because after a move both the former store and its copy have it.
    fn advance_archive_generation(&mut self) {
        let generation = self.get_archive_generation() + 1;
        self.set_value(Self::ARCHIVE_GENERATION, &generation.to_string());
        if let Some(id) = self.values.remove(Self::ARCHIVE_ID) {
            self.set_value(Self::PREVIOUS_ARCHIVE_ID, &id);
        }
    }

    /// Sets `key` to `value`. An empty `value` unsets it.
    pub fn set_value(&mut self, key: &str, value: &str) {
        if key == Self::ARCHIVE_URL && value != self.get_value(key) {
            self.advance_archive_generation();
        }
        match value {
            "" => self.values.remove(key),
            _ => self.values.insert(key.to_owned(), value.to_owned()),
        };
    }

    /// Returns the options of `proposal` that are newer than both the values last agreed on and
    /// the last commands.
    pub fn list_changed_options<'a>(
        &self,
        proposal: &'a SettingsProposal,
    ) -> Vec<(&'a String, &'a String)> {
        let is_changed = |&(key, value): &(&String, &String)| {
            let agreed_value = self.agreed_values.get(key).map_or("", String::as_str);
            let is_first_value =
                key == Self::ALLOWED_ORIGINS && agreed_value == proposal.get_value(key);
            agreed_value != value
                && !is_first_value
                && !self
                    .overridden_options
                    .contains(&(key.clone(), value.clone()))
        };
        proposal.option_values.iter().filter(is_changed).collect()
    }
}

impl ClusterView {
    /// Fails unless the settings have `expected_version`, on which a command is based.
    fn check_settings_version(&self, expected_version: u64) -> Result<(), ControlError> {
        match &self.settings {
            Some(settings) if settings.version == expected_version => Ok(()),
            _ => Err(ControlError::Unavailable(format!(
                "the settings have changed since version {expected_version}; retry"
            ))),
        }
    }

    /// Sets `key` to `value`, if `settings_version` is still current.
    pub fn change_setting(
        &mut self,
        key: &str,
        value: &str,
        settings_version: u64,
    ) -> Result<(), ControlError> {
        let version_check = self.check_settings_version(settings_version);
        let Some(settings) = self.settings.as_mut().map(Arc::make_mut) else {
            return version_check;
        };
        let mut next_settings = settings.clone();
        next_settings.set_value(key, value);
        let options =
            (next_settings.pending_options).extract_if(.., |(option_key, _)| option_key == key);
        next_settings.overridden_options.extend(options);
        if !settings.is_final {
            (next_settings.agreed_values.entry(key.into())).or_insert_with(|| value.into());
        }
        if next_settings != *settings {
            version_check?;
            *settings = next_settings;
            settings.version += 1;
        }
        Ok(())
    }
}

impl SettingsProposal {
    /// Returns the proposed first value of `key`, which is empty if there is none.
    pub fn get_value(&self, key: &str) -> &str {
        let value = match key {
            ClusterSettings::JOB_BUILDS => match self.first_job {
                FirstJob::Own => self.job_build.as_ref(),
                FirstJob::BuiltIn => None,
                // An empty value would let every node run that job.
                FirstJob::Missing => return "unknown",
            },
            // Without `--allow-origin` the option is empty, which must not hide a backup's origins.
            ClusterSettings::ALLOWED_ORIGINS => self.stored_values.get(key),
            _ => (self.option_values.get(key)).or(self.stored_values.get(key)),
        };
        value.map_or("", String::as_str)
    }
}

impl ClusterSettings {
    /// Decides each undecided key on which `majority_count` proposals agree. Returns the others.
    pub fn adopt_majority_values<'a>(
        &mut self,
        proposals: &[&'a SettingsProposal],
        majority_count: usize,
    ) -> BTreeSet<&'a str> {
        let maps = (proposals.iter())
            .flat_map(|proposal| [&proposal.stored_values, &proposal.option_values]);
        let mut keys = BTreeSet::from_iter(maps.flatten().map(|(key, _)| key.as_str()));
        keys.insert(Self::JOB_BUILDS);
        keys.retain(|&key| {
            let mut values =
                Vec::from_iter(proposals.iter().map(|proposal| proposal.get_value(key)));
            values.sort_unstable();
            let mut groups = values.chunk_by(|left, right| left == right);
            if !self.agreed_values.contains_key(key)
                && let Some(group) = groups.find(|group| group.len() >= majority_count)
            {
                self.adopt_agreed_value(key, group[0]);
            }
            !self.agreed_values.contains_key(key)
        });
        keys
    }

    /// Returns whether setting `key` to `value` prunes less.
    pub fn is_retention_extended(&self, key: &str, value: &str) -> bool {
        let next_max_age = humantime::parse_duration(value).unwrap_or(Duration::MAX);
        key == Self::MAX_AGE
            && self
                .get_max_age()
                .is_some_and(|max_age| max_age < next_max_age)
    }

    /// Sets `key` to the `value` on which the nodes agree.
    pub fn adopt_agreed_value(&mut self, key: &str, value: &str) {
        self.set_value(key, value);
        self.retain_recorded_options(|other_key, other_value| {
            (other_key, other_value) != (key, value)
        });
        self.agreed_values.insert(key.into(), value.into());
    }

    /// Records that a member has the option that sets `key` to `value`, without enough others.
    pub fn record_pending_option(&mut self, key: &str, value: &str) {
        self.pending_options.insert((key.into(), value.into()));
    }

    /// Iterates over the pending and the overridden options.
    pub fn iterate_recorded_options(&self) -> impl Iterator<Item = &(String, String)> {
        self.pending_options.iter().chain(&self.overridden_options)
    }

    /// Keeps the pending and the overridden options for whose key and value `predicate` holds.
    pub fn retain_recorded_options(&mut self, predicate: impl Fn(&str, &str) -> bool) {
        for options in [&mut self.pending_options, &mut self.overridden_options] {
            options.retain(|(key, value)| predicate(key, value));
        }
    }
}
