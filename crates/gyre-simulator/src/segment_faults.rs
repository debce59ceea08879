//! Faults that leave entries in a log leader's segments after Raft has discarded them.

use std::path::PathBuf;
use std::time::Duration;

use futures::future::{join, join_all};
use gyre_fs::{FileSystem, SimulatedFileSystem};
use gyre_protocol::control::AdminCommand;
use gyre_protocol::input::{LogRequest, LogResponse, ProducerSequence};

use crate::Violation;
use crate::faults::{list_pairs, mark_faulty, record_fault, set_blocked};
use crate::handle::WorldHandle;
use crate::operator::{administer, wait_for_health, wait_until};
use crate::readers::read_partition;
use crate::world::{MachineIndex, Shutdown};
use crate::writers::{PreparedBatch, append_until_saved, prepare_padded_batch};

const PRODUCER_NAME: &str = "segments";

/// A batch with this much padding fills a block, and bypasses the write-ahead log.
const PADDING_BYTES: usize = 50 << 10;

/// The time after which a write-ahead log that has grown refers to no earlier block.
const GENERATION_DURATION: Duration = Duration::from_secs(11);

/// The time in which the packets of a crashed process arrive once its links have healed.
const DELIVERY_DURATION: Duration = Duration::from_millis(500);

/// A sequence of faults of the leader of one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentFault {
    /// The segments return to their content from a time when they held uncommitted entries.
    StaleSegment,
    /// A repair shortens the last segment, and the node crashes after it has appended uncommitted entries.
    CrashAfterRepair,
}

/// Sends large batches to the partition of [`PRODUCER_NAME`].
struct BlockProducer<'a> {
    handle: &'a WorldHandle,
    partition: usize,
    next_sequence: u64,
}

impl<'a> BlockProducer<'a> {
    /// Saves a first batch, whose retry returns the partition.
    async fn start(handle: &'a WorldHandle) -> Result<Self, Violation> {
        let mut producer = Self {
            handle,
            partition: 0,
            next_sequence: 1,
        };
        let batch = producer.prepare_batch(0);
        append_until_saved(handle, &batch).await?;
        producer.partition = wait_until(handle, "a receipt", async || {
            let request = LogRequest::Append(batch.request.clone());
            match handle.request_log(handle.draw_machine(), request).await {
                Ok(LogResponse::Appended(receipt)) => Ok(Some(receipt.partition)),
                _ => Ok(None),
            }
        })
        .await?;
        Ok(producer)
    }

    fn prepare_batch(&self, sequence: u64) -> PreparedBatch {
        let producer = ProducerSequence {
            name: PRODUCER_NAME.to_owned(),
            sequence,
            cursor: None,
        };
        prepare_padded_batch(self.handle, (1, PADDING_BYTES), None, Some(producer))
    }

    async fn save_batches(&mut self, batch_count: usize) -> Result<(), Violation> {
        for _ in 0..batch_count {
            append_until_saved(self.handle, &self.prepare_batch(self.next_sequence)).await?;
            self.next_sequence += 1;
        }
        Ok(())
    }

    fn find_leader(&self) -> MachineIndex {
        let node = self.handle.expect_view().partitions[self.partition].preferred_leader;
        let machines = &self.handle.world().machines;
        let index = machines.iter().position(|machine| machine.node_id == node);
        index.expect("a healthy cluster's leader has a machine")
    }

    /// Returns the segments of the partition on `disk` with their lengths, oldest first.
    fn list_segments(&self, disk: &SimulatedFileSystem) -> Vec<(PathBuf, u64)> {
        let prefix = format!("log/group-{}-", self.partition);
        let mut files = disk.list_files();
        files.retain(|(path, _)| {
            (path.to_str())
                .is_some_and(|path| path.starts_with(&prefix) && path.ends_with(".segment"))
        });
        files
    }

    /// Cuts `machine` off, lets it write batches, crashes it, and saves other batches in their place.
    async fn replace_uncommitted_batches(
        &mut self,
        machine: MachineIndex,
    ) -> Result<(), Violation> {
        let handle = self.handle;
        let pairs = list_pairs(handle, machine, true, true);
        set_blocked(handle, &pairs, true);
        let sequences = self.next_sequence..self.next_sequence + handle.draw_number(2..10);
        let requests = sequences.map(|sequence| {
            let request = LogRequest::Append(self.prepare_batch(sequence).request);
            handle.request_log(machine, request)
        });
        let crash = async {
            handle.sleep_millis(50..200).await;
            handle.world().stop_process(machine, Shutdown::Crash);
        };
        join(join_all(requests), crash).await;
        self.save_batches(2).await?;
        set_blocked(handle, &pairs, false);
        // If `machine` was not the leader, its kernel still delivers the requests that it has forwarded.
        // It is down, so nothing that is saved by now comes from its segments.
        handle.sleep(DELIVERY_DURATION).await;
        self.next_sequence = wait_until(handle, "the producer's status", async || {
            let name = PRODUCER_NAME.to_owned();
            let request = LogRequest::GetProducer { name };
            match handle.request_log(handle.draw_machine(), request).await {
                Ok(LogResponse::Producer(status)) => Ok(Some(status.next_sequence)),
                _ => Ok(None),
            }
        })
        .await?
        .max(self.next_sequence);
        Ok(())
    }

    /// Prunes the log into its last segment, corrupts that on the leader, and waits for the repair.
    async fn cause_shortening_repair(&mut self) -> Result<MachineIndex, Violation> {
        let handle = self.handle;
        self.save_batches(8).await?;
        let pruned_epoch = handle.world().checker.input.last_receipt_epoch();
        wait_until(handle, "the deletion of the batches", async || {
            let epoch = handle.world().checker.announced_epoch.unwrap_or(0);
            handle.world().checker.times.requested_oldest_epoch = epoch;
            _ = administer(handle, AdminCommand::PruneBefore(epoch)).await;
            handle.sleep_millis(500..1000).await;
            let first_epoch = handle.expect_view().get_first_log_epoch();
            Ok((Some(first_epoch) > pruned_epoch).then_some(()))
        })
        .await?;
        self.save_batches(3).await?;
        handle.sleep(GENERATION_DURATION).await;
        wait_for_health(handle).await?;

        let machine = self.find_leader();
        let disk = handle.world().machines[machine].disk.clone();
        let Some((path, length)) = self.list_segments(&disk).pop() else {
            return Ok(machine);
        };
        handle.world().has_damaged_disk = true;
        disk.corrupt_file(&path, length - 1);
        for _ in 0..200 {
            if !self.list_segments(&disk).contains(&(path.clone(), length)) {
                break;
            }
            handle.sleep_millis(20..80).await;
        }
        Ok(machine)
    }
}

/// Injects `fault` into a healthy cluster, and reads the partition once that is healthy again.
pub async fn run_segment_fault(handle: &WorldHandle, fault: SegmentFault) -> Result<(), Violation> {
    let mut producer = BlockProducer::start(handle).await?;
    let partition = producer.partition;
    let machine = match fault {
        SegmentFault::StaleSegment => producer.find_leader(),
        SegmentFault::CrashAfterRepair => producer.cause_shortening_repair().await?,
    };
    record_fault(handle, format!("{fault:?}"), machine);
    mark_faulty(handle, machine);
    producer.replace_uncommitted_batches(machine).await?;
    let disk = handle.world().machines[machine].disk.clone();
    let stale_files = Vec::from_iter(producer.list_segments(&disk).into_iter().map(|(path, _)| {
        let bytes = disk.read_file(&path).expect("a listed file is readable");
        (path, bytes)
    }));
    handle.world().start_process(machine);
    wait_for_health(handle).await?;
    producer.save_batches(3).await?;
    handle.sleep(GENERATION_DURATION).await;

    // The restart empties the cache of entries.
    handle.world().stop_process(machine, Shutdown::Crash);
    if fault == SegmentFault::StaleSegment {
        handle.world().has_damaged_disk = true;
        for (path, bytes) in stale_files {
            // The replica may have moved, or the segment may have been pruned.
            if let Ok(file) = disk.open_file(&path) {
                (file.set_length(0))
                    .and_then(|()| file.write_all_at(&bytes, 0))
                    .and_then(|()| file.sync())
                    .expect("the disk has no other fault");
            }
        }
    }
    handle.world().start_process(machine);
    wait_for_health(handle).await?;
    wait_until(handle, "a read of the log", async || {
        let epoch = handle.world().checker.announced_epoch.unwrap_or(0);
        Ok(read_partition(handle, partition, epoch)
            .await?
            .then_some(()))
    })
    .await
}
