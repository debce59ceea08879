//! What the view retains of past commands, so that a repetition can be recognized under any leader.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{AdminCommand, ClusterSettings, ClusterView, ControlError};
use crate::Epoch;

const MAX_FENCED_EPOCH_COUNT: usize = 1024;
const MAX_REVOKED_TOKEN_COUNT: usize = 64;

/// A bounded record of the commands whose repetition needs another answer than their first request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PastCommands {
    /// The epochs that have been unpinned, or pinned twice.
    fenced_epochs: BTreeSet<Epoch>,
    /// All earlier epochs count as members of `fenced_epochs`.
    first_tracked_epoch: Epoch,
    has_max_age_command: bool,
    /// Newest first.
    revoked_token_hashes: VecDeque<String>,
}

impl PastCommands {
    /// Returns the hashes of the most recently revoked tokens.
    pub fn list_revoked_tokens(&self) -> impl Iterator<Item = &str> {
        self.revoked_token_hashes.iter().map(String::as_str)
    }

    fn fence_epoch(&mut self, epoch: Epoch) {
        self.fenced_epochs.insert(epoch);
        if self.fenced_epochs.len() > MAX_FENCED_EPOCH_COUNT
            && let Some(oldest_epoch) = self.fenced_epochs.pop_first()
        {
            self.first_tracked_epoch = self.first_tracked_epoch.max(oldest_epoch + 1);
        }
    }

    fn is_epoch_fenced(&self, epoch: Epoch) -> bool {
        epoch < self.first_tracked_epoch || self.fenced_epochs.contains(&epoch)
    }
}

impl ClusterView {
    /// Records `command`, which is about to be applied to this view.
    pub fn record_command(&mut self, command: &AdminCommand) {
        let past_commands = &mut self.past_commands;
        match command {
            AdminCommand::Pin(epoch) if !self.pins.contains(epoch) => {}
            AdminCommand::Pin(epoch) | AdminCommand::Unpin(epoch) => {
                Arc::make_mut(past_commands).fence_epoch(*epoch);
            }
            AdminCommand::ChangeSetting { key, .. } if key == ClusterSettings::MAX_AGE => {
                Arc::make_mut(past_commands).has_max_age_command = true;
            }
            AdminCommand::ChangeSetting { key, value, .. } if value.is_empty() => {
                if let Some(hash) = key.strip_prefix(ClusterSettings::TOKEN_PREFIX) {
                    let hashes = &mut Arc::make_mut(past_commands).revoked_token_hashes;
                    hashes.push_front(hash.to_owned());
                    hashes.truncate(MAX_REVOKED_TOKEN_COUNT);
                }
            }
            _ => {}
        }
    }

    /// Fails if `command`, which has no fence, could be a late copy that deletes data.
    pub fn check_unfenced_command(&self, command: &AdminCommand) -> Result<(), ControlError> {
        let reason = match *command {
            AdminCommand::Unpin(epoch)
                if self.pins.contains(&epoch) && self.past_commands.is_epoch_fenced(epoch) =>
            {
                format!("the pin of epoch {epoch} may have been renewed")
            }
            AdminCommand::ChangeSetting {
                ref key, ref value, ..
            } if key == ClusterSettings::MAX_AGE && self.has_chosen_longer_max_age(value) => {
                format!("{key} {value} is shorter than the current retention")
            }
            _ => return Ok(()),
        };
        Err(ControlError::FenceRequired(reason))
    }

    fn has_chosen_longer_max_age(&self, value: &str) -> bool {
        let max_age = self
            .settings
            .as_deref()
            .and_then(ClusterSettings::get_max_age);
        humantime::parse_duration(value).is_ok_and(|next_max_age| match max_age {
            Some(max_age) => next_max_age < max_age,
            None => self.past_commands.has_max_age_command,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn epoch_needs_a_fence_after_its_record_is_evicted() {
        let mut view = ClusterView::default();
        for epoch in (1..3000).chain([0]) {
            view.record_command(&AdminCommand::Unpin(epoch));
        }
        assert_eq!(
            view.past_commands.fenced_epochs.len(),
            MAX_FENCED_EPOCH_COUNT
        );
        view.pins.extend(0..=3000);
        for epoch in 0..=3000 {
            let result = view.check_unfenced_command(&AdminCommand::Unpin(epoch));
            assert_eq!(result.is_ok(), epoch == 3000, "epoch {epoch}");
        }
    }
}
