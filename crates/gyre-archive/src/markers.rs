//! Detects that a copy of the cluster uses the same objects.
//!
//! A copy has the same id and the same files as the original, so only properties that copying does
//! not preserve tell them apart. Every node keeps a marker in the store, named by its directory's id
//! and such properties. Two markers with one id prove a copy, and then no node deletes an object.
//!
//! A cloned disk can yield the same name. The contents therefore identify the machine and the
//! process, and a node that finds another's contents stores them as a second marker. A checksum and a
//! second read keep a corrupt request from having that effect.
//!
//! A cloned disk usually has another address. So has a member that has moved, and the markers of both cases are
//! equal. The former marker may be the only protection of a stopped original's objects, so a node deletes it only
//! if its cluster has seen the move beside members that have stayed.
//!
//! With its marker, a node stores a vote for this store. A move copies both, so votes count only for
//! the generation of the URL in which they were stored. A vote is named by the node's id, which outlasts a wiped disk.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep_until, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::{ArchiveError, PARTITION_PREFIX, read_object};

const VOTE_TEXT: &str = "a node uses this store\n";

/// One corrupt reply among these leaves two consecutive ones that agree.
const MAX_READ_COUNT: usize = 4;
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// The time from storing a marker to the first deletion, in which a running copy restores its own.
const DELETION_DELAY: Duration = Duration::from_secs(12);

/// Identifies one instance of a node's data directory.
#[derive(Clone, Debug)]
pub struct DirectoryMarker {
    /// The id of the directory's node.
    pub node_id: u32,
    /// The same in all copies of the directory, and different in all other directories.
    pub directory_id: u64,
    /// Whether the directory is older than `directory_id`, so that its copies may have other ids.
    pub predates_id: bool,
    /// The address at which the node listens for other nodes.
    pub peer_address: String,
    /// One line of properties that a copied file does not keep.
    pub file_identity: String,
    /// Identifies the installation of the operating system.
    pub machine_id: u64,
    /// Differs in every process.
    pub process_nonce: u64,
}

impl DirectoryMarker {
    fn format_name(&self, instance: &[u8]) -> String {
        format!("{:016x}-{:016x}", self.directory_id, xxh3_64(instance))
    }

    /// Returns the first line of the marker, which names it.
    fn format_instance(&self) -> String {
        format!(
            "peer_address {}, {}\n",
            self.peer_address, self.file_identity
        )
    }

    /// Returns the start of the marker that all processes of this instance write.
    fn format_machine_text(&self) -> String {
        format!(
            "{}machine {:016x}\n",
            self.format_instance(),
            self.machine_id
        )
    }

    /// Returns whether some process of this instance has written `contents`.
    fn is_same_machine(&self, contents: &[u8]) -> bool {
        // Release 0.2.0 stored only the first line.
        contents == self.format_instance().as_bytes()
            || contents.starts_with(self.format_machine_text().as_bytes())
    }

    fn format_contents(&self) -> String {
        let text = format!(
            "{}process {:016x}\n",
            self.format_machine_text(),
            self.process_nonce
        );
        format!("{text}{}", format_checksum_line(text.as_bytes()))
    }
}

fn format_checksum_line(text: &[u8]) -> String {
    format!("checksum {:016x}\n", xxh3_64(text))
}

/// Returns whether `contents` fail their checksum. The markers of releases up to 0.4.0 have none, and
/// at most three lines.
fn is_corrupt_marker(contents: &[u8]) -> bool {
    let text = String::from_utf8_lossy(contents);
    let checksum_offset = contents
        .len()
        .saturating_sub(format_checksum_line(b"").len());
    let (body, checksum_line) = contents.split_at(checksum_offset);
    (text.contains("checksum ") || text.lines().count() > 3)
        && checksum_line != format_checksum_line(body).as_bytes()
}

pub(crate) struct Markers {
    store: Arc<dyn ObjectStore>,
    root: Path,
    own_marker: Option<DirectoryMarker>,
    /// The number of changes of the cluster's URL.
    generation: u64,
    /// When this process last stored `own_marker`.
    stored_at: Mutex<Option<Instant>>,
    /// The last arguments of [`Self::record_move`].
    last_move: watch::Sender<Option<(String, u64)>>,
}

impl Markers {
    pub fn new(
        store: Arc<dyn ObjectStore>,
        root: Path,
        own_marker: Option<DirectoryMarker>,
        generation: u64,
    ) -> Self {
        Self {
            store,
            root,
            own_marker,
            generation,
            stored_at: Mutex::default(),
            last_move: watch::Sender::default(),
        }
    }

    /// See [`crate::Archive::record_move`].
    pub fn record_move(&self, former_address: &str, address: &str, move_id: u64) {
        if (self.own_marker.as_ref()).is_some_and(|marker| marker.peer_address == address) {
            let new_move = Some((former_address.to_owned(), move_id));
            (self.last_move).send_if_modified(|it| std::mem::replace(it, new_move) != *it);
        }
    }

    /// Keeps this node's marker in the store. It never returns.
    pub async fn publish_own_marker(self: Arc<Self>) {
        let (mut moves, mut finished_move) = (self.last_move.subscribe(), None);
        loop {
            let last_move = moves.borrow_and_update().clone();
            // A deletion repeats the call, and reports its error.
            if self.refresh_own_marker().await.is_ok()
                && last_move != finished_move
                && let Some((address, move_id)) = &last_move
                && self.delete_former_marker(address, *move_id).await.is_ok()
            {
                finished_move = last_move;
            }
            _ = timeout(REFRESH_INTERVAL, moves.changed()).await;
        }
    }

    /// Deletes the marker that this instance has stored at `former_address`. This happens once for each
    /// `move_id`, because a later marker of that name is a copy's.
    async fn delete_former_marker(
        &self,
        former_address: &str,
        move_id: u64,
    ) -> Result<(), ArchiveError> {
        let marker = DirectoryMarker {
            peer_address: former_address.to_owned(),
            ..self.get_own_marker()?.clone()
        };
        let name = marker.format_name(marker.format_instance().as_bytes());
        let record_path = (self.root.clone().join("moves")).join(format!("{name}-{move_id}"));
        if read_object(&*self.store, &record_path).await?.is_some() {
            return Ok(());
        }
        let path = self.build_prefix().join(name);
        let stored = self.read_marker(&path, "").await?;
        if stored.is_some_and(|stored| marker.is_same_machine(&stored)) {
            self.store.delete(&path).await?;
        }
        (self
            .store
            .put(&record_path, marker.format_instance().into()))
        .await?;
        Ok(())
    }

    /// Fails if two copies of any data directory have used the archive.
    pub async fn check_exclusive_use(&self) -> Result<(), ArchiveError> {
        loop {
            let deadline = self.refresh_own_marker().await? + DELETION_DELAY;
            let is_due = Instant::now() >= deadline;
            let (marker_count, directory_count) = self.count_markers().await?;
            if marker_count > directory_count {
                return Err(ArchiveError::Shared(self.build_prefix().to_string()));
            }
            if is_due {
                return Ok(());
            }
            sleep_until(deadline).await;
        }
    }

    /// Fails unless most of the `members` use this store and prefix in this generation.
    pub async fn check_majority(&self, members: &[u32]) -> Result<(), ArchiveError> {
        self.refresh_own_marker().await?;
        let votes = self.store.list(Some(&self.build_vote_prefix()));
        let paths: HashSet<_> = votes.map_ok(|vote| vote.location).try_collect().await?;
        let has_voted = |node_id: &&u32| paths.contains(&self.build_vote_path(**node_id));
        let (vote_count, member_count) = (members.iter().filter(has_voted).count(), members.len());
        if 2 * vote_count > member_count {
            return Ok(());
        }
        Err(ArchiveError::InvalidConfig(format!(
            "only {vote_count} of {member_count} nodes have reached this node's store; give all nodes the same AWS_* variables"
        )))
    }

    fn get_own_marker(&self) -> Result<&DirectoryMarker, ArchiveError> {
        self.own_marker.as_ref().ok_or_else(|| {
            let message = "this node could not identify its data directory; restart it";
            ArchiveError::InvalidConfig(message.to_owned())
        })
    }

    fn build_prefix(&self) -> Path {
        self.root.clone().join("directories")
    }

    fn build_vote_prefix(&self) -> Path {
        (self.root.clone().join("votes")).join(self.generation.to_string())
    }

    fn build_vote_path(&self, node_id: u32) -> Path {
        self.build_vote_prefix().join(format!("node-{node_id}"))
    }

    /// Returns the number of markers, and the number of distinct directory ids among them.
    async fn count_markers(&self) -> Result<(usize, usize), ArchiveError> {
        let objects = self.store.list(Some(&self.build_prefix()));
        let objects: Vec<_> = objects.try_collect().await?;
        let names = objects.iter().filter_map(|it| it.location.filename());
        let ids = Vec::from_iter(names.filter_map(|name| Some(name.split_once('-')?.0)));
        Ok((ids.len(), HashSet::<&str>::from_iter(ids).len()))
    }

    /// Stores this node's vote and marker unless the store has them, and returns when the marker was stored.
    async fn refresh_own_marker(&self) -> Result<Instant, ArchiveError> {
        let marker = self.get_own_marker()?;
        let mut stored_at = self.stored_at.lock().await;
        let (instance, contents) = (marker.format_instance(), marker.format_contents());
        let path = self
            .build_prefix()
            .join(marker.format_name(instance.as_bytes()));
        let vote_path = self.build_vote_path(marker.node_id);
        let is_foreign = |stored: &Bytes| {
            let is_own = match *stored_at {
                Some(_) => *stored == contents,
                None => marker.is_same_machine(stored),
            };
            !is_own && !is_corrupt_marker(stored)
        };
        let stored = self.read_marker(&path, &contents).await?;
        if let Some(stored) = stored.as_ref().filter(|stored| is_foreign(stored)) {
            self.record_copy(marker, &[b"a clone: ", &stored[..]].concat())
                .await?;
        }
        if let Some(time) = stored_at.filter(|_| stored.is_some_and(|stored| stored == contents)) {
            // A mirroring copy of the former location brings the marker, and deletes the vote.
            if read_object(&*self.store, &vote_path).await?.is_none() {
                self.store.put(&vote_path, VOTE_TEXT.into()).await?;
            }
            return Ok(time);
        }
        if marker.predates_id {
            self.record_possible_copy(marker).await?;
        }
        self.store.put(&vote_path, VOTE_TEXT.into()).await?;
        self.store.put(&path, contents.into()).await?;
        Ok(*stored_at.insert(Instant::now()))
    }

    /// Returns the marker at `path`, once it equals `expected` or two consecutive reads agree.
    async fn read_marker(
        &self,
        path: &Path,
        expected: &str,
    ) -> Result<Option<Bytes>, ArchiveError> {
        let mut previous = None;
        for _ in 0..MAX_READ_COUNT {
            let stored = read_object(&*self.store, path).await?;
            if stored.as_ref().is_none_or(|stored| stored == expected) || stored == previous {
                return Ok(stored);
            }
            previous = stored;
        }
        Err(ArchiveError::Corrupt(path.to_string()))
    }

    async fn record_copy(&self, marker: &DirectoryMarker, text: &[u8]) -> Result<(), ArchiveError> {
        let path = self.build_prefix().join(marker.format_name(text));
        self.store.put(&path, text.to_vec().into()).await?;
        Ok(())
    }

    /// Presumes that a copy without markers needs the existing objects. This happens once for each
    /// directory, so that the operator's deletion of the markers lasts.
    async fn record_possible_copy(&self, marker: &DirectoryMarker) -> Result<(), ArchiveError> {
        let name = format!("{:016x}", marker.directory_id);
        let path = self.root.clone().join("upgrades").join(name);
        if read_object(&*self.store, &path).await?.is_some() {
            return Ok(());
        }
        let prefix = self.root.clone().join(PARTITION_PREFIX);
        let has_objects = self.store.list(Some(&self.root)).try_any(|object| {
            std::future::ready(object.location.as_ref().starts_with(prefix.as_ref()))
        });
        if has_objects.await? {
            self.record_copy(marker, b"a possible copy that runs release 0.1.0\n")
                .await?;
        }
        self.store
            .put(&path, marker.format_instance().into())
            .await?;
        Ok(())
    }
}

#[cfg(test)]
mod tests;
