//! An external sort that keeps the last change of each edge and seed, unless a deletion follows that.

use std::io;

use gyre_dataflow::{BlockStore, InputMerger, MergeStep};
use gyre_model::{AccountId, GraphEvent, ViewCatalog};
use hashbrown::HashMap;

use super::open_batch;
use super::run::{Change, Order, Run, RunMerge, encode_keys};

/// The number of runs of similar length that are merged into one.
const MAX_FAN_IN: usize = 512;

/// The keys of one payload, and the most that one step merges. A payload of about 230 kB delays the
/// live job's packets and commits only briefly.
pub(super) const PAYLOAD_KEYS: usize = 1 << 15;

/// The full buffers that precede the first compaction.
const MIN_COMPACTED_BUFFERS: usize = 4;

/// The runs hold at most about twice as many changes as the graph has had edges, however long the
/// input is, because a **compaction** merges all of them whenever they have doubled.
pub(super) struct GraphMerger {
    buffer: Vec<Change>,
    buffer_changes: usize,
    /// The oldest run comes first.
    runs: Vec<Run>,
    next_block_id: u64,
    /// The changes that the last compaction has left, and those of later sorted batches, which rarely repeat a key.
    distinct_count: usize,
    merge: Option<(RunMerge, MergeOutput)>,
    /// The last deletion of each account, until a compaction has applied it to all earlier changes.
    deletions: HashMap<AccountId, Order>,
    deletion_count: u32,
    /// The newest catalog, which becomes the last payload.
    catalog: Option<ViewCatalog>,
}

enum MergeOutput {
    /// No other change can precede those before `frontier`, so they lose their positions, and removals are dropped.
    Run { run: Run, frontier: u64 },
    /// The changes of the next payload collect in `buffer`.
    Snapshot,
}

impl GraphMerger {
    pub fn new(buffer_bytes: usize) -> Self {
        Self {
            buffer: Vec::new(),
            buffer_changes: (buffer_bytes / size_of::<Change>()).max(1),
            runs: Vec::new(),
            next_block_id: 0,
            distinct_count: 0,
            merge: None,
            deletions: HashMap::new(),
            deletion_count: 0,
            catalog: None,
        }
    }

    pub fn push_event(&mut self, event: GraphEvent, position: u64) {
        assert!(self.merge.is_none(), "an event arrived during a merge");
        let order = (position, self.deletion_count);
        if let GraphEvent::DeleteAccount { source } = event {
            let last_order = self.deletions.entry(source).or_insert(order);
            *last_order = order.max(*last_order);
            self.deletion_count = (self.deletion_count.checked_add(1))
                .expect("a merge has fewer than 2^32 deletions");
        } else {
            self.buffer.push(Change::new(event, order));
        }
    }

    pub fn is_buffer_full(&self) -> bool {
        self.buffer.len() >= self.buffer_changes
    }

    fn push_run(&mut self, run: Run) {
        self.next_block_id = run.block_ids.end;
        self.runs.push(run);
    }

    fn flush_buffer(&mut self, store: &mut dyn BlockStore) {
        self.buffer.sort_by_key(Change::get_key);
        self.buffer.dedup_by(|later, kept| {
            let is_same_key = later.get_key() == kept.get_key();
            if is_same_key && kept.position <= later.position {
                *kept = *later;
            }
            is_same_key
        });
        let mut run = Run::new(self.next_block_id);
        run.append_changes(&self.buffer, store);
        self.buffer.clear();
        self.push_run(run);
    }

    /// Returns the index of the first run of the merge that is due, and its output.
    fn plan_merge(&self, frontier: Option<u64>) -> Option<(usize, MergeOutput)> {
        let Some(frontier) = frontier else {
            return Some((0, MergeOutput::Snapshot));
        };
        let count_changes = |runs: &[Run]| runs.iter().map(|run| run.change_count).sum::<usize>();
        let run = Run::new(self.next_block_id);
        let max_change_count =
            (2 * self.distinct_count).max(MIN_COMPACTED_BUFFERS * self.buffer_changes);
        if count_changes(&self.runs) > max_change_count {
            return Some((0, MergeOutput::Run { run, frontier }));
        }
        // A run that an earlier merge has written waits for others of its length.
        let start = self.runs.len().checked_sub(MAX_FAN_IN)?;
        (self.runs[start].change_count <= count_changes(&self.runs[start..]) / (MAX_FAN_IN / 8))
            .then_some((start, MergeOutput::Run { run, frontier: 0 }))
    }
}

impl InputMerger for GraphMerger {
    fn push_payload(&mut self, payload: &[u8], position: u64) {
        if let Some(catalog) = ViewCatalog::from_payload(payload) {
            let catalogs = self.catalog.take().into_iter().chain([catalog]);
            self.catalog = catalogs.max_by_key(|catalog| catalog.version);
        }
        let batch = open_batch(payload);
        if batch.is_sorted() {
            self.distinct_count += batch.event_count();
        }
        (batch.graph_events()).for_each(|event| self.push_event(event, position));
    }

    fn run_step(
        &mut self,
        frontier: Option<u64>,
        store: &mut dyn BlockStore,
    ) -> io::Result<MergeStep> {
        let Some((merge, output)) = &mut self.merge else {
            if self.is_buffer_full() || frontier.is_none() && !self.buffer.is_empty() {
                self.flush_buffer(store);
            } else if let Some((start, output)) = self.plan_merge(frontier) {
                assert!(self.buffer.is_empty(), "only a flush makes a merge due");
                self.buffer = Vec::new();
                self.merge = Some((RunMerge::new(self.runs.split_off(start), store)?, output));
            } else {
                return Ok(MergeStep::NeedsInput);
            }
            return Ok(MergeStep::Busy);
        };
        let frontier = match output {
            MergeOutput::Run { frontier, .. } => *frontier,
            MergeOutput::Snapshot => u64::MAX,
        };
        for _ in 0..PAYLOAD_KEYS - self.buffer.len() {
            match merge.take_change(store)? {
                Some(change) if change.is_deleted(&self.deletions) => {}
                Some(change) if change.position >= frontier => self.buffer.push(change),
                Some(mut change) if change.is_present => {
                    (change.position, change.deletion_count) = (0, 0);
                    self.buffer.push(change);
                }
                Some(_) => {}
                None => break,
            }
        }
        let (is_finished, mut step) = (merge.is_finished(), MergeStep::Busy);
        match output {
            MergeOutput::Run { run, .. } => run.append_changes(&self.buffer, store),
            _ if is_finished && self.buffer.is_empty() => {
                let payload = self.catalog.take().map(|catalog| catalog.encode_payload());
                return Ok(payload.map_or(MergeStep::Finished, MergeStep::Payload));
            }
            _ if !is_finished && self.buffer.len() < PAYLOAD_KEYS => return Ok(step),
            _ => step = MergeStep::Payload(encode_keys(&self.buffer)),
        }
        self.buffer.clear();
        let is_run_complete = is_finished && step == MergeStep::Busy;
        if let Some((_, MergeOutput::Run { run, .. })) = self.merge.take_if(|_| is_run_complete) {
            if self.runs.is_empty() {
                self.distinct_count = run.change_count;
            }
            // These would apply again to the changes that have lost their positions.
            (self.deletions).retain(|_, &mut (position, _)| position >= frontier);
            self.push_run(run);
        }
        Ok(step)
    }
}
