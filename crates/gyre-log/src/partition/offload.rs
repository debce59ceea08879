//! Moves the old records of a partition to an archive outside the cluster.
//!
//! The leader collects records in an [`ObjectBuilder`]. Once the caller has stored them, the leader
//! commits the [`ObjectId`] through the partition's own log, and every replica drops those records.
//! To Raft that is plain log compaction, so replication never depends on the archive.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::reader::{PAGE_BYTES, build_page};
use super::record::Header;
use super::{FIRST_RECORD_INDEX, PartitionState, RecordPage, RecordRange};
use crate::codec::{decode_prefix, encode_into};
use crate::{Epoch, Groups};

/// Identifies an archived object and, through the chain of hashes, all earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectId {
    /// The position after the object's records.
    pub end: LogPosition,
    /// The hash of the object's contents, which include `previous_hash`.
    pub hash: u64,
    /// The `hash` of the preceding object, or 0.
    pub previous_hash: u64,
}

/// The committed objects of a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveChain {
    /// The last uploaded object.
    pub head: ObjectId,
    /// The object that the last erasure has written. It replaces every object that ends at or before
    /// its own end, which may include `head`.
    pub replacement: Option<ObjectId>,
}

impl ArchiveChain {
    /// Returns whether `replacement` has replaced the object `id` of the chain.
    pub fn is_replaced(&self, id: ObjectId) -> bool {
        (self.replacement).is_some_and(|replacement| id.end.index <= replacement.end.index)
    }

    /// Returns the object that holds the last archived records.
    pub fn get_last_object(&self) -> ObjectId {
        let replacement = self.replacement.filter(|_| self.is_replaced(self.head));
        replacement.unwrap_or(self.head)
    }
}

/// The archive of a partition that this node leads.
#[derive(Clone, Copy, Debug)]
pub struct LedArchive {
    /// The partition.
    pub partition: usize,
    /// The leader's term. No earlier term can commit a further object.
    pub term: u64,
    /// The committed objects.
    pub chain: Option<ArchiveChain>,
    /// Whether a proposal that changes `chain` is not committed yet.
    pub has_proposal: bool,
}

/// A position between two records of a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    /// The Raft index from which the following records have theirs.
    pub index: u64,
    /// The epoch that is open at this position.
    pub epoch: Epoch,
}

impl RecordRange {
    /// Returns whether the read starts before `position`. The first page or object whose end
    /// satisfies this is the one to read.
    pub fn starts_before(&self, position: LogPosition) -> bool {
        match self.cursor {
            Some(index) => index < position.index,
            None => self.from_epoch <= position.epoch,
        }
    }
}

/// Consecutive commands of a partition: the unit of reading from the archive.
#[derive(Clone, Debug)]
pub struct ArchivePage {
    /// The Raft index from which the page holds all commands.
    pub first_index: u64,
    /// The position after the commands.
    pub end: LogPosition,
    /// Each command after its Raft index.
    pub bytes: Vec<u8>,
}

impl ArchivePage {
    /// Removes the commands that no read from `first_epoch` on needs, and returns whether there were any.
    ///
    /// # Errors
    ///
    /// Fails if `bytes` is malformed.
    pub fn remove_pruned_commands(&mut self, first_epoch: Epoch) -> std::io::Result<bool> {
        let bytes = Bytes::copy_from_slice(&self.bytes);
        let mut remaining = &bytes[..];
        while !remaining.is_empty() {
            let ((index, command), rest): ((u64, &[u8]), _) = decode_prefix(remaining)?;
            let header = Header::decode(&bytes.slice_ref(command))?.0;
            // The seal before `first_epoch` stays, as proof that `first_epoch` is retained in full.
            if header.epoch() + u64::from(matches!(header, Header::Seal(_))) >= first_epoch {
                break;
            }
            (self.first_index, remaining) = (index + 1, rest);
        }
        let removed_length = self.bytes.len() - remaining.len();
        self.bytes.drain(..removed_length);
        Ok(removed_length > 0)
    }

    /// Returns the records at the start of `range`, or `None` if the page does not hold that start.
    ///
    /// # Errors
    ///
    /// Fails if `bytes` is malformed.
    pub fn read_records(self, range: RecordRange) -> std::io::Result<Option<RecordPage>> {
        let bytes = Bytes::from(self.bytes);
        let (mut remaining, mut commands) = (&bytes[..], Vec::new());
        while !remaining.is_empty() {
            let ((index, command), rest): ((u64, &[u8]), _) = decode_prefix(remaining)?;
            commands.push((index, bytes.slice_ref(command)));
            remaining = rest;
        }
        let first_index = match (range.cursor, range.from_epoch) {
            (Some(cursor), _) => Some(cursor),
            (None, 0) => Some(FIRST_RECORD_INDEX),
            (None, epoch) => commands.iter().find_map(|(index, command)| {
                let header = Header::decode(command).ok()?.0;
                matches!(header, Header::Seal(seal) if seal.epoch == epoch - 1)
                    .then(|| index.saturating_add(1))
            }),
        };
        let Some(first_index) = first_index.filter(|&index| index >= self.first_index) else {
            return Ok(None);
        };
        commands.retain(|&(index, _)| index >= first_index);
        build_page(first_index, commands, range).map(Some)
    }
}

/// Collects the records of the next object from the local replica.
pub struct ObjectBuilder {
    partition: usize,
    previous: Option<ObjectId>,
    pages: Vec<ArchivePage>,
    /// An `end_epoch` before which no further record exists.
    exhausted_epoch: Epoch,
}

impl ObjectBuilder {
    /// Starts the object of `partition` that follows `previous`.
    pub fn new(partition: usize, previous: Option<ObjectId>) -> Self {
        Self {
            partition,
            previous,
            pages: Vec::new(),
            exhausted_epoch: 0,
        }
    }

    /// Returns the object that this one follows.
    pub fn previous(&self) -> Option<ObjectId> {
        self.previous
    }

    /// Returns the pages so far. All but the last hold at least 1 MiB.
    pub fn pages(&self) -> &[ArchivePage] {
        &self.pages
    }

    /// Returns the length of the pages.
    pub fn count_bytes(&self) -> u64 {
        self.pages.iter().map(|page| page.bytes.len() as u64).sum()
    }

    /// Adds up to about 1 MiB of the records before `end_epoch`, and returns whether there were any.
    pub fn add_records(&mut self, groups: &Groups<PartitionState>, end_epoch: Epoch) -> bool {
        if end_epoch <= self.exhausted_epoch {
            return false;
        }
        let Some(status) = groups.get_status(self.partition) else {
            return false;
        };
        let end = (self.pages.last().map(|page| page.end)).or(self.previous.map(|id| id.end));
        let mut next_index = end.map_or(0, |end| end.index);
        if next_index < status.first_index {
            // The records in between have been pruned, and so have all earlier ones.
            self.pages.clear();
            next_index = status.first_index;
        }
        let Ok(commands) = groups.read_entries(self.partition, next_index, PAGE_BYTES) else {
            return false;
        };
        let first_index = next_index;
        for (index, command) in commands {
            let Ok((header, _)) = Header::decode(&command) else {
                break;
            };
            if header.epoch() >= end_epoch {
                self.exhausted_epoch = end_epoch;
                break;
            }
            let end = LogPosition {
                index: index + 1,
                epoch: header.epoch() + u64::from(matches!(header, Header::Seal(_))),
            };
            let open_page = (self.pages).pop_if(|page| (page.bytes.len() as u64) < PAGE_BYTES);
            let mut page = open_page.unwrap_or(ArchivePage {
                first_index: next_index,
                end,
                bytes: Vec::new(),
            });
            encode_into(&mut page.bytes, &(index, command));
            (page.end, next_index) = (end, end.index);
            self.pages.push(page);
        }
        next_index > first_index
    }
}
