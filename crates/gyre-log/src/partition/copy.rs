//! Copies a partition that keeps changing.
//!
//! The producers' state cannot be derived from a pruned log, nor rolled back. So a copy starts by
//! capturing the state, and advances it by the later commands that the copy includes.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::record::Header;
use super::{OffsetVerifier, PartitionState, RecordPage, SavedRecord, Seal};
use crate::{Epoch, StateMachine};

/// A partition's state, including every batch that was acknowledged before it was requested.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CapturedState {
    /// The epoch that was open.
    pub open_epoch: Epoch,
    /// The Raft index of the last entry that `state` reflects.
    pub(super) index: u64,
    pub(super) state: Bytes,
}

/// Selects the commands of the epochs before `open_epoch`, and those that a captured state reflects.
pub struct PartitionCopy {
    state: PartitionState,
    state_index: u64,
    first_epoch: Epoch,
    open_epoch: Epoch,
    cursor: Option<u64>,
    offsets: OffsetVerifier,
    is_finished: bool,
}

impl PartitionCopy {
    /// Starts a copy of the log from `first_epoch` on.
    ///
    /// # Panics
    ///
    /// Panics unless the open epoch of `captured` is in `first_epoch..=open_epoch`.
    pub fn new(
        captured: &CapturedState,
        first_epoch: Epoch,
        open_epoch: Epoch,
    ) -> io::Result<Self> {
        assert!(
            (first_epoch..=open_epoch).contains(&captured.open_epoch),
            "the captured open_epoch {} must be in {first_epoch}..={open_epoch}",
            captured.open_epoch
        );
        Ok(Self {
            state: PartitionState::decode_state(&captured.state)?.without_archive(),
            state_index: captured.index,
            first_epoch,
            open_epoch,
            cursor: None,
            offsets: OffsetVerifier::new(first_epoch),
            is_finished: false,
        })
    }

    /// Returns the cursor of the next raw read of `first_epoch..=open_epoch`.
    pub fn cursor(&self) -> Option<u64> {
        self.cursor
    }

    /// Returns the commands of `page`, the reply to that read, that belong to the copy.
    pub fn consume_page(&mut self, page: RecordPage) -> io::Result<Vec<Bytes>> {
        let mut commands = Vec::new();
        // A reader takes this seal as proof that `first_epoch` is retained in full.
        if let (None, Some(epoch)) = (self.cursor, self.first_epoch.checked_sub(1)) {
            let seal = Seal {
                epoch,
                sealed_at: 0,
                checkpoint: false,
            };
            commands.push(Header::Seal(seal).encode(&[]));
        }
        let is_at_end = std::mem::replace(&mut self.cursor, page.cursor) == page.cursor;
        self.is_finished = is_at_end && self.state.open_epoch() == self.open_epoch;
        for (index, command) in page.commands.unwrap_or_default() {
            let (header, payload) = Header::decode(&command)?;
            if matches!(
                header,
                Header::Archived { .. } | Header::ArchiveErased { .. }
            ) {
                continue;
            }
            if let Some(SavedRecord::Batch(batch)) =
                Header::decode(&command)?.0.into_saved_record(Bytes::new())
            {
                (self.offsets.verify_batch(&batch))
                    .map_err(|message| io::Error::new(io::ErrorKind::InvalidData, message))?;
            }
            if index > self.state_index {
                if header.epoch() == self.open_epoch {
                    self.is_finished = true;
                    break;
                }
                self.state.apply_record(header, &payload);
            }
            commands.push(command);
        }
        Ok(commands)
    }

    /// Returns the encoded state after the copy's commands, once those have all been returned.
    pub fn encode_final_state(&self) -> Option<Bytes> {
        self.is_finished.then(|| self.state.encode_state().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::partition::{LogPosition, ObjectId};

    #[test]
    fn copy_without_a_batch_fails() {
        let captured = CapturedState {
            open_epoch: 0,
            index: 9,
            state: PartitionState::default().encode_state().into(),
        };
        // The variant, `epoch`, `offset`, `event_count`, and the first batch of the producer "p".
        let create_batch = |offset| vec![0, 0, offset, 5, 0, 1, b'p', 0, 0, 0, 0].into();
        let mut copy = PartitionCopy::new(&captured, 0, 1).unwrap();
        let page = RecordPage {
            commands: Some((2..).zip([0, 5, 15].map(create_batch)).collect()),
            ..RecordPage::default()
        };
        let message = copy.consume_page(page).unwrap_err().to_string();
        assert!(message.ends_with("offset 15 instead of 10"), "{message}");
    }

    #[test]
    fn final_state_is_that_of_the_copied_commands_for_every_capture() {
        let register = |epoch, name: &str| Header::ProducerRegistered {
            epoch,
            name: name.to_owned(),
        };
        let seal = |epoch| {
            Header::Seal(Seal {
                epoch,
                sealed_at: 0,
                checkpoint: false,
            })
        };
        let object = ObjectId {
            end: LogPosition::default(),
            hash: 1,
            previous_hash: 0,
        };
        let archived = Header::Archived { epoch: 0, object };
        let log = [
            register(0, "a"),
            archived,
            seal(0),
            register(1, "b"),
            register(1, "c"),
        ];
        let log = log.map(|header| header.encode(&[]));
        for (index, expected_count) in [2, 2, 2, 2, 3, 4].into_iter().enumerate() {
            let apply_commands = |commands: &[Bytes]| {
                let mut state = PartitionState::default();
                commands.iter().for_each(|it| state.apply(0, it).unwrap());
                state
            };
            let state = apply_commands(&log[..index]);
            let captured = CapturedState {
                open_epoch: state.open_epoch(),
                index: index as u64,
                state: state.encode_state().into(),
            };
            let (mut copy, mut commands) =
                (PartitionCopy::new(&captured, 0, 1).unwrap(), Vec::new());
            while copy.encode_final_state().is_none() {
                let cursor = copy.cursor().unwrap_or(1);
                let entry = log.get(cursor as usize - 1).map(|it| (cursor, it.clone()));
                let page = RecordPage {
                    cursor: Some(cursor + u64::from(entry.is_some())),
                    commands: Some(Vec::from_iter(entry)),
                    ..RecordPage::default()
                };
                commands.extend(copy.consume_page(page).unwrap());
            }
            assert_eq!(commands.len(), expected_count, "index {index}");
            assert_eq!(
                copy.encode_final_state().unwrap(),
                apply_commands(&commands).encode_state()
            );
        }
    }
}
