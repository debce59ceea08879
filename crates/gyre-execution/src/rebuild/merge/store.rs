//! Keeps a merge's sorted runs in temporary files, or in memory while the disk is full.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use gyre_dataflow::BlockStore;
use gyre_fs::FileSystem;
use gyre_protocol::{DiskBudget, ServiceContext, WorkerId, WriteClass};

use crate::spill::{SpillFiles, SpillLocation};

pub(super) struct SpillingStore {
    file_system: Arc<dyn FileSystem>,
    budget: Arc<DiskBudget>,
    max_resident_bytes: usize,
    /// Set once blocks have returned to memory, after which none is spilled.
    has_yielded_space: bool,
    files: SpillFiles,
    resident_blocks: BTreeMap<u64, Bytes>,
    resident_bytes: usize,
    spilled_blocks: BTreeMap<u64, SpillLocation>,
}

impl SpillingStore {
    /// Creates a store whose files leave the reserve of `write_class` free.
    pub fn open(
        context: &ServiceContext,
        worker: WorkerId,
        max_resident_bytes: usize,
        write_class: WriteClass,
    ) -> io::Result<Self> {
        Ok(Self {
            file_system: Arc::clone(&context.file_system),
            budget: Arc::clone(&context.disk_budget),
            max_resident_bytes,
            has_yielded_space: false,
            files: SpillFiles::open(
                Arc::clone(&context.file_system),
                Arc::clone(&context.disk_budget),
                write_class,
                worker,
            )?,
            resident_blocks: BTreeMap::new(),
            resident_bytes: 0,
            spilled_blocks: BTreeMap::new(),
        })
    }

    /// Returns whether more than `max_resident_bytes` are in memory.
    pub fn is_overflowing(&self) -> bool {
        self.resident_bytes > self.max_resident_bytes
    }

    /// Spills the blocks beyond `max_resident_bytes` as far as the disk has space, and deletes the files
    /// that have been read.
    pub fn spill_blocks(&mut self) -> io::Result<()> {
        while self.is_overflowing() && !self.has_yielded_space {
            let blocks = self.resident_blocks.values().rev();
            // The rebuild's memory budget limits the blocks that cannot be written.
            let Ok(locations) = self.files.write_payloads(0, blocks) else {
                break;
            };
            for location in locations {
                let (block_id, block) = self
                    .resident_blocks
                    .pop_last()
                    .expect("a block was written");
                self.resident_bytes -= block.len();
                self.spilled_blocks.insert(block_id, location);
            }
        }
        self.files.remove_released_segments()?;
        drop(self.files.take_removed_files());
        Ok(())
    }

    /// Moves some blocks to memory if the log would soon refuse the snapshot's parts.
    /// Returns whether it has moved any.
    pub fn yield_disk_space(&mut self) -> io::Result<bool> {
        const BLOCKS_PER_CALL: usize = 256;
        let [part_bytes, overflow_bytes] = [WriteClass::SnapshotPart, WriteClass::Overflow]
            .map(|class| self.budget.get_reserve(class));
        if self.spilled_blocks.is_empty()
            || self.file_system.get_disk_space()?.available_bytes
                >= part_bytes.midpoint(overflow_bytes)
        {
            return Ok(false);
        }
        self.has_yielded_space = true;
        let block_ids = self.spilled_blocks.keys().rev().take(BLOCKS_PER_CALL);
        for block_id in Vec::from_iter(block_ids.copied()) {
            let block = self.take_block(block_id)?;
            self.insert_block(block_id, block);
        }
        Ok(true)
    }
}

impl BlockStore for SpillingStore {
    fn insert_block(&mut self, block_id: u64, block: Bytes) {
        self.resident_bytes += block.len();
        self.resident_blocks.insert(block_id, block);
    }

    fn take_block(&mut self, block_id: u64) -> io::Result<Bytes> {
        let Some(location) = self.spilled_blocks.remove(&block_id) else {
            let block = self.resident_blocks.take_block(block_id)?;
            self.resident_bytes -= block.len();
            return Ok(block);
        };
        let block = self.files.read_payload(location)?;
        self.files.release_payload(location);
        Ok(block)
    }
}
