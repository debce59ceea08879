//! The memory of a restore, and of state that expires without input.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::io;

use gyre_dataflow::testing::MemoryCheckpoint;
use gyre_dataflow::{
    CheckpointReader, EXPIRY_INTERVAL, Grid, HISTORY_EPOCHS, MappingEvent, RecordVisitor, TableId,
    Worker, WorkerConfig, set_mapping_hook,
};
use gyre_model::{Event, JobSettings, mix};
use gyre_social::SocialJob;

use crate::fixture::{Fixture, follow, post, unfollow};

thread_local! {
    /// The bytes that this thread has allocated and not freed, and their peak.
    static BYTE_COUNTS: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

fn count_bytes(difference: isize) {
    let (byte_count, peak_count) = BYTE_COUNTS.get();
    BYTE_COUNTS.set((
        byte_count + difference,
        peak_count.max(byte_count + difference),
    ));
}

struct CountingAllocator;

// SAFETY: Each method passes its arguments to `System`, and returns its result.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_bytes(layout.size() as isize);
        // SAFETY: The caller upholds the contract of `alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count_bytes(-(layout.size() as isize));
        // SAFETY: The caller upholds the contract of `dealloc`.
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count_bytes(new_size as isize - layout.size() as isize);
        // SAFETY: The caller upholds the contract of `realloc`.
        unsafe { System.realloc(block, layout, new_size) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn create_fixture(settings: &JobSettings) -> Fixture {
    let mut fixture = Fixture::new(settings, &[1], 0);
    fixture.cluster.set_checkpoint_interval(8);
    fixture
}

/// Completes at least `epoch_count` empty epochs, of which the last has a checkpoint, and returns that.
fn complete_empty_epochs(fixture: &mut Fixture, epoch_count: u64) -> u64 {
    (0..epoch_count).for_each(|_| _ = fixture.push_unchecked_epoch(&[]));
    while fixture.push_unchecked_epoch(&[]) % 8 != 7 {}
    let epoch = fixture.push_epoch(&[]);
    fixture.complete_and_assert_summaries();
    epoch
}

/// The tables of a checkpoint whose operators' names have a prefix.
struct PartialCheckpoint(MemoryCheckpoint, &'static str);

impl CheckpointReader for PartialCheckpoint {
    fn list_tables(&self) -> Vec<TableId> {
        let tables = self.0.list_tables().into_iter();
        Vec::from_iter(tables.filter(|table| table.operator.starts_with(self.1)))
    }

    fn read_table(&mut self, table: &TableId, visitor: &mut RecordVisitor<'_>) -> io::Result<()> {
        self.0.read_table(table, visitor)
    }
}

/// Restores the operators with `prefix` to `epoch`, and returns the worker's bytes and their peak.
fn measure_restore(fixture: &Fixture, prefix: &'static str, epoch: u64) -> (isize, isize) {
    set_mapping_hook(|event| {
        if let MappingEvent::Resize(difference) = event {
            count_bytes(difference);
        }
        true
    });
    let config = WorkerConfig {
        index: 0,
        layout: Grid::new(&[1]).into(),
        seed: 0,
        max_epochs_in_flight: 1,
    };
    let mut checkpoint = PartialCheckpoint(fixture.cluster.committed_checkpoint(0).clone(), prefix);
    let job = SocialJob::new(JobSettings::default());
    BYTE_COUNTS.set((0, 0));
    let mut worker = Worker::new(config, &job);
    worker.restore(epoch, &mut checkpoint).unwrap();
    BYTE_COUNTS.get()
}

#[test]
fn history_expires_without_input() {
    let mut settings = JobSettings::default();
    settings.trending.window_epochs = 100_000;
    let mut fixture = create_fixture(&settings);
    for step in 0..20 {
        let list_events = |index: u64| {
            let create_event = [follow, unfollow][step % 2];
            let (source, target) = (mix(2 * index), mix(2 * index + 1));
            [create_event(source, target), post(source, &["a", "b"])]
        };
        fixture.push_unchecked_epoch(&Vec::from_iter((0..2_000).flat_map(list_events)));
    }
    complete_empty_epochs(&mut fixture, 2 * HISTORY_EPOCHS + EXPIRY_INTERVAL);
    let count_bytes = |fixture: &Fixture| {
        let mut checkpoint = fixture.cluster.committed_checkpoint(0).clone();
        let mut tables = checkpoint.list_tables();
        // That operator frees its history when an epoch is retired, but saves that only in its next run.
        tables.retain(|table| table.operator != "graph.edit");
        let mut byte_count = 0;
        for table in tables {
            let mut count_record = |key: &[u8], value: &[u8]| {
                byte_count += key.len() + value.len();
                Ok(())
            };
            checkpoint.read_table(&table, &mut count_record).unwrap();
        }
        byte_count
    };
    let idle_bytes = count_bytes(&fixture);
    fixture.push_unchecked_epoch(&[follow(1, 2), post(1, &["a"])]);
    complete_empty_epochs(&mut fixture, 0);
    let expected_bytes = count_bytes(&fixture);
    assert!(
        idle_bytes < expected_bytes * 11 / 10,
        "the state has {idle_bytes} bytes, and {expected_bytes} after further input"
    );
}

#[test]
fn restored_lists_share_their_long_topics() {
    let settings = JobSettings::default();
    let [short_bytes, long_bytes] = [20, 250].map(|length| {
        let mut fixture = create_fixture(&settings);
        for epoch in 0..100 {
            let topic = format!("{:01$}", epoch % 12, length);
            let messages = Vec::from_iter((0..200).map(|author| post(author, &[&topic])));
            fixture.push_unchecked_epoch(&messages);
        }
        let epoch = complete_empty_epochs(&mut fixture, 0);
        measure_restore(&fixture, "", epoch).0
    });
    assert!(
        long_bytes < short_bytes * 11 / 10,
        "{long_bytes} bytes with long topics, and {short_bytes} with short ones"
    );
}

#[test]
fn restore_of_long_change_logs_buffers_little() {
    let settings = JobSettings::default();
    let mut fixture = create_fixture(&settings);
    let list_follows = |indexes: std::ops::Range<u64>| -> Vec<Event> {
        Vec::from_iter(indexes.map(|index| follow(index % 4_000, mix(index) % 4_000)))
    };
    fixture.push_unchecked_epoch(&list_follows(0..700_000));
    complete_empty_epochs(&mut fixture, 80);
    for start in (700_000..1_000_000).step_by(5_000) {
        fixture.push_unchecked_epoch(&list_follows(start..start + 5_000));
    }
    complete_empty_epochs(&mut fixture, HISTORY_EPOCHS + EXPIRY_INTERVAL);
    fixture.push_unchecked_epoch(&[unfollow(0, mix(0) % 4_000)]);
    let epoch = complete_empty_epochs(&mut fixture, 0);
    let (worker_bytes, peak_bytes) = measure_restore(&fixture, "graph.", epoch);
    // A whole worker takes about 23 bytes per edge, of which this is a tenth.
    assert!(
        peak_bytes - worker_bytes < 2_300_000,
        "the restore of {worker_bytes} bytes peaks at {peak_bytes}"
    );
}

/// A known issue: the arrays of a worker keep the length of its highest index.
#[test]
#[should_panic(expected = "the removed accounts keep their memory")]
fn restored_graph_without_accounts_needs_less_memory_than_with_them() {
    let mut fixture = create_fixture(&JobSettings::default());
    let [loaded_bytes, emptied_bytes] = [follow, unfollow].map(|create_event| {
        let events = (0..50_000).map(|index| create_event(2 * index, 2 * index + 1));
        fixture.push_unchecked_epoch(&Vec::from_iter(events));
        let epoch = complete_empty_epochs(&mut fixture, 4 * (HISTORY_EPOCHS + EXPIRY_INTERVAL));
        measure_restore(&fixture, "graph.", epoch).0
    });
    assert!(
        emptied_bytes < loaded_bytes / 2,
        "the removed accounts keep their memory: {emptied_bytes} bytes, and {loaded_bytes} before"
    );
}
