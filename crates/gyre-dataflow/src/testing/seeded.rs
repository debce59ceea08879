//! A single-threaded cluster whose schedule is drawn from a seed.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use super::MemoryCheckpoint;
use crate::{
    Batch, Epoch, EpochInput, EpochProgress, InputBatch, Job, Partitioner, QueryError,
    QueryTransport, StateDelta, Worker, WorkerConfig, WorkerEvent, WorkerLayout, WorkerStatistics,
};

/// The seed of the partitioner. It is fixed, so that all schedules must give the same batches.
const PARTITION_SEED: u64 = 0x6779_7265;

/// The receiver, epoch, round, hop and sender of a batch.
type BatchId = (usize, Epoch, u32, usize, usize);

/// One worker, and what a real cluster would keep for it on disk.
struct Slot {
    worker: RefCell<Worker>,
    inputs: Vec<EpochInput>,
    committed: MemoryCheckpoint,
    uncommitted: VecDeque<StateDelta>,
    /// Batches on their way to the worker.
    network: Vec<Batch>,
    /// The worker's relative speed.
    weight: u64,
    /// Whether the worker gets link batches before its oldest epoch needs them.
    has_link_credit: bool,
}

/// Runs all workers of a job on one thread, with batches delayed, reordered and duplicated by a
/// seeded schedule.
///
/// It panics if a record arrives behind a frontier, if the workers deadlock, or if a restored
/// worker sends a batch or an output that differs from the original.
pub struct TestCluster {
    job: Arc<dyn Job>,
    layout: WorkerLayout,
    seed: u64,
    draw_count: u64,
    slots: Vec<Slot>,
    sent_batches: BTreeMap<BatchId, Batch>,
    outputs: Vec<Vec<u8>>,
    checkpoint_interval: Epoch,
    full_checkpoint_interval: Option<Epoch>,
}

impl TestCluster {
    /// Creates the workers of `layout`. `seed` selects the schedule, which must not affect results.
    pub fn new(job: Arc<dyn Job>, layout: impl Into<WorkerLayout>, seed: u64) -> Self {
        let mut cluster = Self {
            job,
            layout: layout.into(),
            seed,
            draw_count: 0,
            slots: Vec::new(),
            sent_batches: BTreeMap::new(),
            outputs: Vec::new(),
            checkpoint_interval: 3,
            full_checkpoint_interval: None,
        };
        for index in 0..cluster.layout.worker_count() {
            let slot = Slot {
                worker: RefCell::new(cluster.create_worker(index)),
                inputs: Vec::new(),
                committed: MemoryCheckpoint::default(),
                uncommitted: VecDeque::new(),
                network: Vec::new(),
                weight: 1 << cluster.draw_below(5),
                has_link_credit: true,
            };
            cluster.slots.push(slot);
        }
        cluster
    }

    /// Checkpoints the epochs pushed from now on that are multiples of `interval`, 3 by default.
    pub fn set_checkpoint_interval(&mut self, interval: Epoch) {
        self.checkpoint_interval = interval;
    }

    /// Requests a full checkpoint of every worker whenever a multiple of `interval` is pushed. A table
    /// that cannot be rewritten causes a panic.
    pub fn set_full_checkpoint_interval(&mut self, interval: Epoch) {
        self.full_checkpoint_interval = Some(interval);
    }

    /// Delivers to worker `index` only the link batches that flow control must never withhold, as if
    /// its window were always full.
    pub fn exhaust_link_credit(&mut self, index: usize) {
        self.slots[index].has_link_credit = false;
    }

    /// Seals the next epoch with `batches[worker]` as each worker's input, and returns its number.
    /// Workers beyond the end of `batches` get none.
    pub fn push_epoch(&mut self, batches: Vec<Vec<InputBatch>>) -> Epoch {
        assert!(
            batches.len() <= self.layout.base_worker_count(),
            "batches has more entries than workers"
        );
        let epoch = self.slots[0].inputs.len() as Epoch;
        let mut batches = batches.into_iter();
        for (index, slot) in self.slots.iter_mut().enumerate() {
            let checkpoint = index == 0 && epoch.is_multiple_of(self.checkpoint_interval);
            if (self.full_checkpoint_interval)
                .is_some_and(|interval| epoch.is_multiple_of(interval))
            {
                slot.worker.get_mut().request_full_checkpoint();
            }
            slot.inputs.push(EpochInput {
                epoch,
                batches: batches.next().unwrap_or_default(),
                checkpoint,
            });
        }
        epoch
    }

    /// Takes up to `action_count` random scheduling actions, and returns whether work may remain.
    pub fn run_actions(&mut self, action_count: usize) -> bool {
        (0..action_count).all(|_| self.run_action(|slot| slot.weight))
    }

    /// Lets one worker take one step or one message. Returns `false` if none can.
    ///
    /// Unlike [`Self::run_actions`], it lets the caller observe every intermediate state.
    pub fn run_single_step(&mut self) -> bool {
        self.run_action(|_| 1)
    }

    /// Runs until every worker has retired and checkpointed every pushed epoch.
    pub fn run_until_complete(&mut self) {
        while self.run_action(|slot| slot.weight) {}
        for (index, slot) in self.slots.iter().enumerate() {
            let worker = slot.worker.borrow();
            assert!(
                worker.oldest_unretired_epoch() == slot.inputs.len() as Epoch,
                "worker {index} is deadlocked: {:?}",
                worker.progress(),
            );
            assert!(
                !worker.has_link_batches(),
                "worker {index} retains link batches of retired epochs"
            );
        }
    }

    /// Replaces worker `index` by one restored from the newest checkpoint that all workers have
    /// written, and resends the batches after it. The other workers keep their state.
    pub fn fail_worker(&mut self, index: usize) {
        let mut worker = self.create_worker(index);
        let slot = &mut self.slots[index];
        if let Some(epoch) = slot.committed.epoch() {
            worker
                .restore(epoch, &mut slot.committed)
                .expect("the checkpoint must restore");
        }
        let resent = (index, worker.next_input_epoch(), 0, 0, 0)..(index + 1, 0, 0, 0, 0);
        slot.network = self
            .sent_batches
            .range(resent)
            .map(|(_, batch)| batch.clone())
            .collect();
        slot.uncommitted.clear();
        slot.worker.replace(worker);
    }

    /// Replaces every worker by an empty one, so that all epochs run again and every batch is
    /// compared with its original.
    pub fn restart_without_checkpoints(&mut self) {
        for index in 0..self.slots.len() {
            self.slots[index].committed = MemoryCheckpoint::default();
            self.fail_worker(index);
        }
    }

    /// Describes the epochs in flight on worker `index`.
    pub fn get_progress(&self, index: usize) -> Vec<EpochProgress> {
        self.slots[index].worker.borrow().progress()
    }

    /// Returns the output of each complete epoch, from epoch 0.
    pub fn outputs(&self) -> &[Vec<u8>] {
        &self.outputs
    }

    /// Returns a hash of all batches sent. Equal input must give equal hashes for all seeds.
    pub fn hash_batches(&self) -> u64 {
        let mut hasher = Xxh3::new();
        self.sent_batches
            .values()
            .for_each(|batch| hasher.update(&crate::codec::encode(batch)));
        hasher.digest()
    }

    /// Returns how many rounds of `epoch` the base group exchanged. It needs two or more workers.
    pub fn count_rounds(&self, epoch: Epoch) -> u32 {
        let mut batches = self
            .sent_batches
            .range((0, epoch, 0, 0, 0)..(0, epoch + 1, 0, 0, 0));
        batches
            .rfind(|(_, batch)| batch.hop != Batch::LINK_HOP)
            .map_or(0, |(_, batch)| batch.round + 1)
    }

    /// Returns the counters of worker `index` since it was last restored.
    pub fn statistics(&self, index: usize) -> WorkerStatistics {
        self.slots[index].worker.borrow().statistics()
    }

    /// Returns the state of worker `index` at the newest checkpoint that all workers have written.
    pub fn committed_checkpoint(&self, index: usize) -> &MemoryCheckpoint {
        &self.slots[index].committed
    }

    fn create_worker(&mut self, index: usize) -> Worker {
        let max_epochs_in_flight = [1, 2, 5, 16, 16, 16][self.draw_below(6) as usize];

        let config = WorkerConfig {
            index,
            layout: self.layout.clone(),
            seed: PARTITION_SEED,
            max_epochs_in_flight,
        };
        Worker::new(config, &*self.job)
    }

    fn draw_below(&mut self, bound: u64) -> u64 {
        self.draw_count += 1;
        xxh3_64_with_seed(&self.draw_count.to_le_bytes(), self.seed) % bound
    }

    /// Lets a random worker act up to `get_max_length` times. Returns `false` if none can.
    fn run_action(&mut self, get_max_length: impl Fn(&Slot) -> u64) -> bool {
        let worker_count = self.slots.len();
        let first = self.draw_below(worker_count as u64) as usize;
        (first..first + worker_count)
            .map(|index| index % worker_count)
            .any(|index| {
                let action_count = 1 + self.draw_below(get_max_length(&self.slots[index]));
                (0..action_count)
                    .take_while(|_| self.act_on_worker(index))
                    .count()
                    > 0
            })
    }

    fn act_on_worker(&mut self, index: usize) -> bool {
        let first = self.draw_below(3);
        let has_acted = (first..first + 3).any(|action| match action % 3 {
            0 => self.deliver_input(index),
            1 => self.deliver_batch(index),
            _ => self.step_worker(index),
        });
        // A step that only starts to wait for a link does no work, but can grant credit.
        has_acted || self.deliver_batch(index)
    }

    fn deliver_input(&mut self, index: usize) -> bool {
        let slot = &mut self.slots[index];
        let worker = slot.worker.get_mut();
        let input = slot.inputs.get(worker.next_input_epoch() as usize);
        input
            .filter(|_| worker.group().is_base())
            .map(|input| worker.push_input(input.clone()))
            .is_some()
    }

    fn deliver_batch(&mut self, index: usize) -> bool {
        let queued_count = self.slots[index].network.len() as u64;
        if queued_count == 0 {
            return false;
        }
        let first = self.draw_below(queued_count) as usize;
        let is_duplicated = self.draw_below(20) == 0;
        let slot = &mut self.slots[index];
        let worker = slot.worker.get_mut();
        let has_credit = |&position: &usize| {
            let batch = &slot.network[position];
            slot.has_link_credit
                || batch.hop != Batch::LINK_HOP
                || (batch.epoch, batch.round)
                    <= (
                        worker.oldest_unretired_epoch(),
                        worker.get_link_position(batch.sender),
                    )
        };
        let Some(position) = (first..slot.network.len()).chain(0..first).find(has_credit) else {
            return false;
        };
        let batch = if is_duplicated {
            slot.network[position].clone()
        } else {
            slot.network.swap_remove(position)
        };
        slot.worker
            .get_mut()
            .handle_batch(batch)
            .unwrap_or_else(|error| panic!("{error}"));
        true
    }

    fn step_worker(&mut self, index: usize) -> bool {
        let result = self.slots[index].worker.get_mut().step();
        while let Some(event) = self.slots[index].worker.get_mut().poll_event() {
            match event {
                WorkerEvent::Send(batch) => self.send_batch(batch),
                WorkerEvent::Output { epoch, payload } => match self.outputs.get(epoch as usize) {
                    Some(original) => assert!(*original == payload, "output {epoch} changed"),
                    None => self.outputs.push(payload),
                },
                WorkerEvent::Retired(_) => {}
                WorkerEvent::Checkpoint(delta) => self.store_checkpoint(index, delta),
            }
        }
        result.unwrap_or_else(|error| panic!("{error}"))
    }

    fn send_batch(&mut self, batch: Batch) {
        let id = (
            batch.receiver,
            batch.epoch,
            batch.round,
            batch.hop,
            batch.sender,
        );
        let original = self
            .sent_batches
            .entry(id)
            .or_insert_with(|| batch.clone())
            .clone();
        if original != batch {
            // A new worker has retired nothing, so it compares the two and names the operator.
            let mut receiver = self.create_worker(batch.receiver);
            let result = receiver
                .handle_batch(original)
                .and_then(|()| receiver.handle_batch(batch));
            panic!(
                "{}",
                result.expect_err("different batches must be rejected")
            );
        }
        self.slots[batch.receiver].network.push(batch);
    }

    fn store_checkpoint(&mut self, index: usize, delta: StateDelta) {
        let table = self.slots[index].worker.get_mut().take_unrewritable_table();
        assert!(table.is_none(), "{table:?} prevents a full checkpoint");
        self.slots[index].uncommitted.push_back(delta);
        if self.slots.iter().all(|slot| !slot.uncommitted.is_empty()) {
            for slot in &mut self.slots {
                let delta = slot
                    .uncommitted
                    .pop_front()
                    .expect("every worker has a delta");
                slot.committed.apply(&delta);
            }
        }
    }
}

impl QueryTransport for TestCluster {
    fn partitioner(&self) -> Partitioner {
        Partitioner::new(PARTITION_SEED, self.layout.base_worker_count())
    }

    /// Answers at once: an epoch that `worker` has not retired is unavailable.
    fn query(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> impl Future<Output = Result<Vec<u8>, QueryError>> + Send {
        std::future::ready(
            self.slots[worker]
                .worker
                .borrow_mut()
                .answer_query(epoch, &request),
        )
    }
}
