//! Identifiers of checkpoints and of the runs that lead from one checkpoint to another.

use std::fmt;
use std::path::{Path, PathBuf};

use gyre_dataflow::Epoch;
use serde::{Deserialize, Serialize};

/// Identifies the exact contents of one worker's checkpoint.
///
/// The epoch alone does not: operators compact their state at times that depend on the schedule,
/// so two instances of a worker can write equivalent but different records for one epoch, and a
/// delta of one instance must not be applied to a checkpoint of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointId {
    /// The checkpoint holds the state at all timestamps up to this epoch.
    pub epoch: Epoch,
    /// A hash of all deltas that led to the checkpoint.
    pub digest: u64,
}

/// Identifies a run: the sorted changes that turn `parent` into `checkpoint`.
///
/// Ids are ordered by `checkpoint` first, so every
/// run follows the runs that lead to its `parent`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunId {
    /// The state after the changes.
    pub checkpoint: CheckpointId,
    /// The state before the changes; `None` is the empty state.
    pub parent: Option<CheckpointId>,
    /// Which of the changes the run lacks.
    pub kind: RunKind,
    /// The epoch of the full checkpoint from which the run descends. The run holds nothing that the
    /// worker had dropped by then. It is 0 in the runs of releases up to 0.4.0.
    pub origin_epoch: Epoch,
}

/// Precedes the origin epoch in a file name.
const ORIGIN_PREFIX: &str = "_from_";

/// Returns the part of a file name that says that the file holds nothing from before `origin_epoch`.
pub fn format_origin(origin_epoch: Epoch) -> String {
    match origin_epoch {
        0 => String::new(),
        _ => format!("{ORIGIN_PREFIX}{origin_epoch}"),
    }
}

/// Returns the epoch that [`format_origin`] has put in `file_name`, or 0.
pub fn parse_origin(file_name: &str) -> Epoch {
    let suffix = file_name.split_once(ORIGIN_PREFIX).map(|it| it.1);
    (suffix.and_then(|text| text.split(['_', '.']).next()?.parse().ok())).unwrap_or(0)
}

/// What a run lacks, and so keeps some checkpoints from being restored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RunKind {
    /// Nothing.
    #[default]
    Complete,
    /// Changes that its operators have left to a later run.
    Incomplete,
    /// Records that have expired in this later checkpoint. The run is of use only to that checkpoint
    /// and its descendants.
    Trimmed(CheckpointId),
}

impl RunKind {
    /// Returns the checkpoint of [`Self::Trimmed`].
    pub fn get_trim_checkpoint(self) -> Option<CheckpointId> {
        match self {
            Self::Trimmed(checkpoint) => Some(checkpoint),
            Self::Complete | Self::Incomplete => None,
        }
    }
}

/// A run and the length of its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunInfo {
    /// The run.
    pub id: RunId,
    /// The length of the run's file.
    pub byte_count: u64,
}

impl CheckpointId {
    fn parse(text: &str) -> Option<Self> {
        let (epoch, digest) = text.split_once('-')?;
        Some(Self {
            epoch: epoch.parse().ok()?,
            digest: u64::from_str_radix(digest, 16).ok()?,
        })
    }
}

impl fmt::Display for CheckpointId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:016x}", self.epoch, self.digest)
    }
}

impl RunId {
    /// Returns the path of the run's file in `directory`.
    pub fn build_path(self, directory: &Path) -> PathBuf {
        directory.join(format!("{self}.run"))
    }

    /// Returns the run that a file named `file_name` holds, or `None` for any other file.
    pub fn parse_file_name(file_name: &str) -> Option<Self> {
        let origin_epoch = parse_origin(file_name);
        let name = file_name.replacen(&format_origin(origin_epoch), "", 1);
        let mut parts = name.strip_suffix(".run")?.splitn(3, '_');
        let (parent, checkpoint) = (parts.next()?, parts.next()?);
        Some(Self {
            kind: match parts.next() {
                None => RunKind::Complete,
                Some("incomplete") => RunKind::Incomplete,
                Some(text) => RunKind::Trimmed(CheckpointId::parse(text.strip_prefix("for_")?)?),
            },
            origin_epoch,
            checkpoint: CheckpointId::parse(checkpoint)?,
            parent: match parent {
                "empty" => None,
                _ => Some(CheckpointId::parse(parent)?),
            },
        })
    }
}

impl fmt::Display for RunId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.parent {
            Some(parent) => write!(formatter, "{parent}_{}", self.checkpoint),
            None => write!(formatter, "empty_{}", self.checkpoint),
        }?;
        formatter.write_str(&format_origin(self.origin_epoch))?;
        match self.kind {
            RunKind::Complete => Ok(()),
            RunKind::Incomplete => formatter.write_str("_incomplete"),
            RunKind::Trimmed(checkpoint) => write!(formatter, "_for_{checkpoint}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_names_round_trip() {
        let first = CheckpointId {
            epoch: 0,
            digest: 7,
        };
        let checkpoint = CheckpointId {
            epoch: 30,
            digest: u64::MAX,
        };
        for (parent, kind) in [
            (None, RunKind::Complete),
            (Some(first), RunKind::Complete),
            (Some(first), RunKind::Incomplete),
            (None, RunKind::Trimmed(checkpoint)),
        ] {
            for origin_epoch in [0, 20] {
                let id = RunId {
                    checkpoint,
                    parent,
                    kind,
                    origin_epoch,
                };
                let path = id.build_path(Path::new(""));
                assert_eq!(RunId::parse_file_name(path.to_str().unwrap()), Some(id));
            }
        }
        assert_eq!(RunId::parse_file_name("delta.tmp"), None);
    }
}
