//! An iteration that reaches a large part of the accounts, as in a load.
//!
//! It reads the edges once in the order of their sources and sums the messages in an array. One
//! ascending scan of that array then updates the masses and encodes the output, so nothing is sorted.
//! The output has the same bytes as that of a sparse iteration.
//!
//! Both halves can run in parts, so that one group scans while the next group sums its output.

use std::sync::Arc;

use gyre_dataflow::codec::BitReader;

use super::Step;
use crate::graph::Vertex;
use crate::rank::changes::{CHUNK_LENGTH, Change, ChangeList, decode_chunk};
use crate::rank::edge_block::SOURCES_PER_BLOCK;
use crate::rank::message_sums::MessageSums;
use crate::rank::messages::{MassReport, ShareBatch, SourceSuffix};
use crate::rank::report_writer::ReportWriter;
use crate::state::Lookahead;

/// The number of consecutive edge blocks whose shares are gathered from all batches together.
const BLOCKS_PER_WINDOW: usize = 256;
const SOURCES_PER_WINDOW: usize = BLOCKS_PER_WINDOW * SOURCES_PER_BLOCK;

/// The number of blocks by which the prefetch of their targets leads.
const BLOCK_PREFETCH_DISTANCE: usize = 6;

/// A position in the changed shares of a batch.
struct ShareCursor<'a> {
    reader: BitReader<'a>,
    source_suffix: SourceSuffix,
    chunk: Vec<Change>,
    position: usize,
}

impl<'a> ShareCursor<'a> {
    fn new(batch: &'a ShareBatch) -> Self {
        Self {
            reader: BitReader::new(&batch.bytes[batch.share_offset..]),
            source_suffix: batch.source_suffix,
            chunk: Vec::new(),
            position: 0,
        }
    }

    #[inline]
    fn peek_share(&mut self) -> Option<Change> {
        if self.position == self.chunk.len() {
            self.read_chunk();
        }
        self.chunk.get(self.position).copied()
    }

    /// Passes the next shares to `visit` while their sources are in the window at `start`, each with
    /// the offset of its source from `start`.
    #[inline]
    fn read_window(&mut self, start: usize, mut visit: impl FnMut(usize, i64)) {
        while self.peek_share().is_some() {
            for (position, share) in self.chunk.iter().enumerate().skip(self.position) {
                let offset = (share.index as usize).wrapping_sub(start);
                if offset >= SOURCES_PER_WINDOW {
                    self.position = position;
                    return;
                }
                visit(offset, share.difference);
            }
            self.read_chunk();
        }
    }

    #[inline(never)]
    fn read_chunk(&mut self) {
        // Local variables stay in registers, where fields would be stored after each code.
        let (mut reader, mut length) = (self.reader.clone(), 0);
        if !reader.is_empty() {
            self.chunk.resize(CHUNK_LENGTH, Change::default());
            let (chunk, source_suffix) = (&mut self.chunk[..], self.source_suffix);
            let push_share = |prefix, difference| {
                let Vertex(index) = source_suffix.append_to(prefix);
                chunk[length] = Change { index, difference };
                length += 1;
            };
            decode_chunk(&mut reader, push_share).expect("rank.propagate writes valid changes");
        }
        self.chunk.truncate(length);
        (self.reader, self.position) = (reader, 0);
    }
}

/// A dense iteration that has started.
pub(in crate::rank) struct DenseIteration {
    /// All are 0 before and after the iteration.
    pub sums: MessageSums,
    /// Present once all input has been summed.
    scan: Option<Scan>,
}

impl DenseIteration {
    pub fn new(sums: MessageSums) -> Self {
        Self { sums, scan: None }
    }
}

/// The progress of the scan of the sums.
struct Scan {
    chunk_number: usize,
    /// The number of edited accounts that the scan has passed.
    edit_count: usize,
    report_writer: ReportWriter,
    /// `None` if the next checkpoint writes all masses.
    logged_changes: Option<ChangeList>,
}

impl Step<'_> {
    /// Adds `batches` to the input of `dense`.
    pub fn receive_dense(&self, batches: &[ShareBatch], dense: &mut DenseIteration) {
        let sums = &mut dense.sums;
        for batch in batches {
            batch
                .read_corrections(|index, difference| sums.push_messages(&[index], 1, difference))
                .expect("rank.propagate writes valid corrections");
        }
        self.sum_shares(batches, sums);
    }

    /// Continues `dense`, which has all of its input, until the share writer holds `max_share_bytes`.
    /// If it ends before that, it logs its mass changes and returns their reports.
    pub fn advance_dense(
        &mut self,
        dense: &mut DenseIteration,
        max_share_bytes: usize,
    ) -> Option<Vec<MassReport>> {
        let mut scan = (dense.scan.take()).unwrap_or_else(|| self.start_scan(&mut dense.sums));
        let mut buffer = Box::new([Change::default(); CHUNK_LENGTH]);
        // The number of chunks depends on later epochs, so it must not affect where a part ends.
        while self.share_writer.count_share_bytes() < max_share_bytes {
            let Some(changes) = dense.sums.drain_chunk(scan.chunk_number, &mut buffer) else {
                if let Some(list) = scan.logged_changes {
                    self.masses.append_to_log(Arc::new(list));
                }
                return Some(scan.report_writer.finish(self.shadow_slot, self.iteration));
            };
            self.apply_sums(changes, &mut scan);
        }
        dense.scan = Some(scan);
        None
    }

    /// Finishes the accounts whose out-edges changed.
    fn start_scan(&mut self, sums: &mut MessageSums) -> Scan {
        sums.flush_messages();
        self.masses.grow_to(sums.index_count());

        self.touch_edited_accounts();
        for edit in &self.edits.sources {
            (self.masses).add_beyond_slack(edit.index, sums.get(edit.index));
        }
        self.compare_shares();
        // `sums` still has the changes of the edited accounts.
        self.buffers.mass_changes.clear();

        let change_count = sums.count_changes();
        sums.start_drain();
        Scan {
            chunk_number: 0,
            edit_count: 0,
            report_writer: ReportWriter::new(self.placement, self.worker, change_count),
            logged_changes: (self.masses.count_changes(change_count))
                .then(|| ChangeList::with_capacity(change_count)),
        }
    }

    /// Adds each changed share of `batches` to the `sums` of the accounts that its source follows.
    #[inline(never)]
    fn sum_shares(&self, batches: &[ShareBatch], sums: &mut MessageSums) {
        let edges = &self.graph.edges;
        let mut cursors = Vec::from_iter(batches.iter().map(ShareCursor::new));
        let (mut differences, mut start) = (vec![0; SOURCES_PER_WINDOW], 0);
        // A batch has two ascending runs. A cursor that starts its second waits for the next pass.
        while let Some(source) = (cursors.iter_mut())
            .filter_map(|cursor| Some(cursor.peek_share()?.index as usize))
            .min_by_key(|source| source.wrapping_sub(start))
        {
            let first_block = source / SOURCES_PER_BLOCK;
            start = first_block * SOURCES_PER_BLOCK;
            let mut slot_masks = [0_u64; BLOCKS_PER_WINDOW];
            for cursor in &mut cursors {
                cursor.read_window(start, |offset, difference| {
                    // No source occurs twice in the batches of one iteration.
                    differences[offset] = difference;
                    slot_masks[offset / SOURCES_PER_BLOCK] |= 1 << (offset % SOURCES_PER_BLOCK);
                });
            }
            let blocks = (0..BLOCKS_PER_WINDOW).filter(|&block| slot_masks[block] != 0);
            let mut lookahead = Lookahead::with_distance(blocks.clone(), BLOCK_PREFETCH_DISTANCE);
            for block in blocks {
                lookahead.advance(|later| edges.prefetch_lists(first_block + later));
                let differences = &differences[block * SOURCES_PER_BLOCK..];
                edges.visit_lists(
                    first_block + block,
                    slot_masks[block],
                    self.epoch,
                    #[inline(always)]
                    |slot, targets, length| sums.push_messages(targets, length, differences[slot]),
                );
            }
        }
    }

    /// Finishes the accounts of the next chunk whose out-edges did not change, and logs and reports
    /// all of its `changes`.
    #[inline(never)]
    fn apply_sums(&mut self, changes: &[Change], scan: &mut Scan) {
        let mut edits = &self.edits.sources[scan.edit_count..];
        let mut lookahead = Lookahead::new(changes);
        for &change in changes {
            lookahead.advance(|later| self.graph.sources.prefetch(later.index));
            while edits.first().is_some_and(|edit| edit.index < change.index) {
                edits = &edits[1..];
            }
            if edits.first().is_none_or(|edit| edit.index != change.index) {
                self.apply_sum(change);
            }
        }
        scan.chunk_number += 1;
        scan.edit_count = self.edits.sources.len() - edits.len();
        scan.report_writer.extend(changes);
        if let Some(list) = &mut scan.logged_changes {
            (changes.iter()).for_each(|change| list.push(change.index, change.difference));
        }
    }

    #[inline(always)]
    fn apply_sum(&mut self, Change { index, difference }: Change) {
        let (id, fan_out) = self.graph.sources.get(index, self.epoch);
        let function = self.create_share_function(id, fan_out);
        let previous_mass = self.masses.add_beyond_slack(index, difference);
        let previous_share = match previous_mass {
            0 => 0,
            mass => function.evaluate(mass).0,
        };
        let mass = previous_mass.wrapping_add_signed(difference);
        self.update_share(index, mass, previous_share, function, fan_out);
    }
}
