//! Restores workers of the social job from valid checkpoints whose records the input edits.

use std::io;
use std::sync::{Arc, LazyLock};

use gyre_dataflow::testing::{MemoryCheckpoint, TestCluster};
use gyre_dataflow::{
    CheckpointReader, Epoch, Grid, InputBatch, RecordVisitor, TableId, Worker, WorkerConfig,
    WorkerLayout,
};
use gyre_model::{BatchWriter, Event, JobSettings, ViewCatalog, ViewRule};
use gyre_social::SocialJob;

const ACCOUNT_COUNT: u64 = 40;
const LAST_EPOCH: Epoch = 2;

/// A worker, and its checkpoint of [`LAST_EPOCH`].
struct WorkerCheckpoint {
    config: WorkerConfig,
    tables: Vec<TableId>,
    records: Vec<Record>,
}

#[derive(Clone)]
struct Record {
    table_index: usize,
    key: Vec<u8>,
    value: Vec<u8>,
}

static JOB: LazyLock<Arc<SocialJob>> = LazyLock::new(|| {
    let settings = JobSettings::from_toml("rank.iterations = 3").unwrap();
    Arc::new(SocialJob::new(settings))
});

/// The workers of a layout with rank on the base group, and of one with a group for it.
static CHECKPOINTS: LazyLock<Vec<WorkerCheckpoint>> = LazyLock::new(|| {
    let layout = WorkerLayout::from(Grid::new(&[1]));
    let layouts = [layout.clone(), layout.with_region("rank", 1, 1)];
    layouts.into_iter().flat_map(create_checkpoints).collect()
});

fn create_batches(epoch: Epoch) -> Vec<InputBatch> {
    let mut writer = BatchWriter::new();
    for index in 0..3 * ACCOUNT_COUNT {
        let (source, target) = (
            index * index % ACCOUNT_COUNT,
            (index * 7 + epoch) % ACCOUNT_COUNT,
        );
        let topics = vec![format!("topic{}", index % 5)];
        let event = match (index + epoch) % 8 {
            0 => Event::Message { source, topics },
            1 => Event::Unfollow { source, target },
            2 if index < 8 => Event::AddSeed { source },
            _ => Event::Follow { source, target },
        };
        writer.push_event(&event).unwrap();
    }
    let mut batches = vec![InputBatch::new(0, writer.event_count(), writer.finish())];
    if epoch == 0 {
        let mut catalog = ViewCatalog::default();
        catalog.replace_rule(
            "view",
            Some(ViewRule::new("in_degree > 1 and rank_units >= 0")),
        );
        batches.push(InputBatch::new(0, 0, catalog.encode_payload()));
    }
    batches
}

fn create_checkpoints(layout: WorkerLayout) -> Vec<WorkerCheckpoint> {
    let mut cluster = TestCluster::new(JOB.clone(), layout.clone(), 0);
    cluster.set_checkpoint_interval(1);
    for epoch in 0..=LAST_EPOCH {
        cluster.push_epoch(vec![create_batches(epoch)]);
    }
    cluster.run_until_complete();
    let describe_worker = |index| {
        let config = WorkerConfig {
            index,
            layout: layout.clone(),
            seed: 0,
            max_epochs_in_flight: 1,
        };
        let checkpoint = read_checkpoint(config, cluster.committed_checkpoint(index).clone());
        restore_worker(&checkpoint, &checkpoint.records).expect("the checkpoint is valid");
        checkpoint
    };
    (0..layout.worker_count()).map(describe_worker).collect()
}

fn read_checkpoint(config: WorkerConfig, mut checkpoint: MemoryCheckpoint) -> WorkerCheckpoint {
    let (tables, mut records) = (checkpoint.list_tables(), Vec::new());
    for (table_index, table) in tables.iter().enumerate() {
        let mut add_record = |key: &[u8], value: &[u8]| {
            let (key, value) = (key.to_vec(), value.to_vec());
            records.push(Record {
                table_index,
                key,
                value,
            });
            Ok(())
        };
        checkpoint.read_table(table, &mut add_record).unwrap();
    }
    WorkerCheckpoint {
        config,
        tables,
        records,
    }
}

struct EditedCheckpoint<'a> {
    original: &'a WorkerCheckpoint,
    records: &'a [Record],
}

impl CheckpointReader for EditedCheckpoint<'_> {
    fn list_tables(&self) -> Vec<TableId> {
        self.original.tables.clone()
    }

    fn read_table(&mut self, table: &TableId, visitor: &mut RecordVisitor<'_>) -> io::Result<()> {
        (self.records.iter())
            .filter(|record| self.original.tables[record.table_index] == *table)
            .try_for_each(|record| visitor(&record.key, &record.value))
    }
}

fn restore_worker(original: &WorkerCheckpoint, records: &[Record]) -> Result<(), String> {
    let mut worker = Worker::new(original.config.clone(), &**JOB);
    let result = worker.restore(LAST_EPOCH, &mut EditedCheckpoint { original, records });
    result.map_err(|error| error.to_string())
}

/// Restores the worker that the first byte of `data` selects. Each further group of bytes is an edit:
/// a record's index, an offset, a mode, and new bytes.
///
/// The mode has a bit that selects the key, three for the count of removed bytes, and four for that of new ones.
pub fn restore_edited_checkpoint(data: &[u8]) {
    let Some((&worker_index, mut edits)) = data.split_first() else {
        return;
    };
    let checkpoint = &CHECKPOINTS[usize::from(worker_index) % CHECKPOINTS.len()];
    let mut records = checkpoint.records.clone();
    while let &[record_index, offset_0, offset_1, mode, ref rest @ ..] = edits {
        let record = &mut records[usize::from(record_index) % checkpoint.records.len()];
        let bytes = match mode & 1 {
            1 => &mut record.key,
            _ => &mut record.value,
        };
        let new_bytes;
        (new_bytes, edits) = rest.split_at(rest.len().min((mode >> 4).into()));
        let start = usize::from(u16::from_le_bytes([offset_0, offset_1])) % (bytes.len() + 1);
        let end = bytes.len().min(start + usize::from(mode >> 1 & 7));
        bytes.splice(start..end, new_bytes.iter().copied());
    }
    // A store visits the keys of a table in order, and each once.
    records.sort_by(|a, b| (a.table_index, &a.key).cmp(&(b.table_index, &b.key)));
    records.dedup_by(|a, b| (a.table_index, &a.key) == (b.table_index, &b.key));
    _ = restore_worker(checkpoint, &records);
}
