//! Erasures of the archive beside faults of the store and of the leader. `GYRE_LOG_SEEDS=FROM..TO` selects
//! other seeds.

use std::sync::Arc;

use gyre_archive::faulty_store::{FaultyStore, PlannedFault, StoreFault};
use gyre_log::injected_bugs::{InjectedBug, inject_bug};
use gyre_protocol::control::InputSnapshot;
use gyre_protocol::input::{LogRequest, LogResponse};
use gyre_protocol::{Epoch, Settings};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::cluster::Cluster;
use crate::contract::{create_manual_settings, create_read, read_batches};
use crate::random_faults::run_seeds;
use crate::workload::create_batch;

const NODE_COUNT: usize = 3;

/// A cluster with one partition, in which each epoch from 1 on has at most one batch.
struct ArchivedCluster {
    cluster: Cluster,
    store: Arc<FaultyStore>,
    batch_epochs: Vec<Epoch>,
    last_epoch: Epoch,
}

/// Returns the bytes that only the batch with `sequence` has. They do not compress.
fn create_secret(sequence: usize) -> [u8; 32] {
    SmallRng::seed_from_u64(sequence as u64).random()
}

fn create_payload(sequence: usize) -> Vec<u8> {
    let mut payload = create_secret(sequence).to_vec();
    payload.resize(300_000, 0);
    payload
}

impl ArchivedCluster {
    fn start(seed: u64) -> Self {
        let settings = Settings {
            archive_object_bytes: 2_500_000,
            ..create_manual_settings()
        };
        let mut archived = Self {
            cluster: Cluster::start(seed, NODE_COUNT, 1, settings),
            store: Arc::default(),
            batch_epochs: Vec::new(),
            last_epoch: 0,
        };
        (0..NODE_COUNT).for_each(|node| archived.restart_node(node));
        archived.wait_until_healthy();
        archived
    }

    fn restart_node(&mut self, node: usize) {
        self.cluster.archive = Some(self.store.open_archive().into());
        self.cluster.start_node(node);
    }

    fn wait_until_healthy(&mut self) {
        self.cluster.run_for(1500);
        self.cluster.run_until("the leader", Cluster::is_healthy);
    }

    /// Saves `batch_count` batches, and lets the leader archive them.
    fn add_batches(&mut self, batch_count: usize) {
        for _ in 0..batch_count {
            let sequence = self.batch_epochs.len();
            let batch = create_batch(Some(("p@0", sequence as u64)), create_payload(sequence));
            self.last_epoch = self.cluster.append(0, batch).unwrap().epoch;
            self.batch_epochs.push(self.last_epoch);
            self.cluster.seal(0, None).unwrap();
        }
        self.cluster.run_for(100);
        self.cluster.commit_checkpoint(self.last_epoch);
        self.cluster.run_for(500);
    }

    fn prune_before(&mut self, epoch: Epoch) {
        let view = &mut self.cluster.view;
        view.oldest_epoch = epoch;
        view.input_snapshot = Some(InputSnapshot {
            next_epoch: epoch,
            ..InputSnapshot::default()
        });
        self.cluster.publish_view();
    }

    /// Asks every node once to erase the pruned input, and returns the archive's result if there is one.
    fn poll_erasure(&mut self) -> Option<Result<(), String>> {
        let epoch = self.cluster.view.oldest_epoch;
        let (mut are_logs_erased, mut result) = (true, None);
        for node in 0..NODE_COUNT {
            let reply = self.cluster.call(node, LogRequest::EraseBefore(epoch));
            let Ok(LogResponse::Erasure(mut erasure)) = reply else {
                panic!("an erasure has returned {reply:?}");
            };
            are_logs_erased &= erasure.is_finished;
            result = result.or(erasure.archive_results.pop().map(|(_, result)| result));
        }
        if !are_logs_erased {
            // A replica may need another entry.
            _ = self.cluster.seal(0, None);
        }
        result.filter(|_| are_logs_erased)
    }

    fn finish_erasure(&mut self) -> Result<(), String> {
        let poll_erasure = |_| {
            self.cluster.run_for(50);
            self.poll_erasure()
        };
        (0..1000)
            .find_map(poll_erasure)
            .expect("the erasure never ends")
    }

    /// Returns the pruned epochs whose batches are in the store.
    fn find_unerased_epochs(&self) -> Vec<Epoch> {
        let objects = self.store.read_input_objects();
        let is_stored = |sequence| {
            let secret = &create_secret(sequence)[8..24];
            (objects.iter()).any(|object| object.windows(secret.len()).any(|it| it == secret))
        };
        let batches = self.batch_epochs.iter().copied().enumerate();
        let pruned_batches = batches.filter(|&(_, epoch)| epoch < self.cluster.view.oldest_epoch);
        Vec::from_iter(
            pruned_batches.filter_map(|(sequence, epoch)| is_stored(sequence).then_some(epoch)),
        )
    }

    fn assert_input_retained(&mut self) {
        let first_epoch = self.cluster.view.oldest_epoch;
        let batches = read_batches(&mut self.cluster, create_read(first_epoch, self.last_epoch));
        let batches = batches.unwrap_or_else(|error| panic!("retained input is lost: {error}"));
        let first_sequence = (self.batch_epochs).partition_point(|&epoch| epoch < first_epoch);
        let expected = (first_sequence..self.batch_epochs.len()).map(create_payload);
        assert!(batches.into_iter().map(|batch| batch.payload).eq(expected));
    }

    fn plan_store_fault(&mut self) {
        let random = &mut self.cluster.random;
        let kind = *StoreFault::ALL.choose(random).unwrap();
        let positions = match kind {
            // The directory stays intact. Otherwise the erasure would rightly name the object, and fail.
            StoreFault::LateCorruptWrite => 0..4,
            _ => 0..100_000,
        };
        self.store.plan_fault(Some(PlannedFault {
            kind,
            skipped_count: random.random_range(0..3),
            position: random.random_range(positions),
        }));
    }

    fn inject_leader_fault(&mut self) {
        let Some(leader) = self.cluster.find_leader(0) else {
            return;
        };
        match self.cluster.random.random_range(0..3) {
            0 => self.cluster.nodes[leader].is_paused = true,
            1 => self.cluster.isolate_node(leader),
            _ => {
                self.cluster.crash_node(leader);
                self.restart_node(leader);
            }
        }
        self.cluster.run_for(2000);
        self.cluster.nodes[leader].is_paused = false;
        self.cluster.network.blocked_links.clear();
        self.wait_until_healthy();
    }
}

fn run_schedule(seed: u64) {
    let mut archived = ArchivedCluster::start(seed);
    for _ in 0..3 {
        archived.plan_store_fault();
        archived.add_batches(14);
        let first_epoch = archived.cluster.view.oldest_epoch;
        let epochs = first_epoch + 1..archived.last_epoch;
        let epoch = archived.cluster.random.random_range(epochs);
        archived.prune_before(epoch);
        if archived.cluster.random.random() {
            // The next fault then misses the prune, and hits the erasure.
            archived.cluster.run_for(300);
        }
        archived.plan_store_fault();
        let fault_step = archived.cluster.random.random_range(0..60);
        let result = (0..10_000).find_map(|step| {
            if step == fault_step {
                archived.inject_leader_fault();
            }
            archived.poll_erasure()
        });
        // The erasure may fail after a fault, but not when it is repeated.
        archived.store.plan_fault(None);
        let result = result.expect("the erasure never ends");
        let result = result.or_else(|_| archived.finish_erasure());
        archived.assert_input_retained();
        assert_eq!((result, archived.find_unerased_epochs()), (Ok(()), vec![]));
        if archived.cluster.random.random() {
            archived.store.complete_late_requests();
            archived.cluster.run_for(8000);
            assert_eq!(archived.find_unerased_epochs(), [0; 0]);
        }
    }
    archived.store.complete_late_requests();
    (0..NODE_COUNT).for_each(|node| archived.restart_node(node));
    archived.wait_until_healthy();
    archived.assert_input_retained();
    assert_eq!(archived.find_unerased_epochs(), [0; 0]);
}

#[test]
fn erasure_keeps_its_promises_under_faults_of_the_store() {
    run_seeds(0..24, run_schedule);
}

#[test]
#[should_panic(expected = "retained input is lost")]
fn erasure_that_overwrites_an_object_is_detected() {
    inject_bug(Some(InjectedBug::OverwriteArchivedObject));
    (0..300).for_each(run_schedule);
}

#[test]
fn erasure_does_not_succeed_on_a_copy_of_the_store() {
    // The first epoch needs a replacement, and the second follows all objects.
    for epoch in [5, 14] {
        let mut archived = ArchivedCluster::start(1);
        archived.add_batches(14);
        let leader = archived.cluster.find_leader(0).unwrap();
        let copy = Arc::new(archived.store.copy_objects());
        archived.cluster.archive = Some(copy.open_archive().into());
        archived.cluster.start_node(leader);
        archived.wait_until_healthy();
        archived.prune_before(epoch);
        let message = archived.finish_erasure().unwrap_err();
        assert!(message.contains("store may be a copy"), "{message}");
        assert!(!archived.find_unerased_epochs().is_empty());

        archived.restart_node(leader);
        archived.finish_erasure().unwrap();
        assert_eq!(archived.find_unerased_epochs(), [0; 0]);
        archived.assert_input_retained();
    }
}

#[test]
fn erasure_without_an_archive_succeeds_once_all_archived_epochs_are_pruned() {
    let mut archived = ArchivedCluster::start(1);
    archived.add_batches(14);
    archived.cluster.archive = None;
    (0..NODE_COUNT).for_each(|node| archived.cluster.start_node(node));
    archived.wait_until_healthy();
    archived.prune_before(5);
    let message = archived.finish_erasure().unwrap_err();
    assert!(message.contains("archive_url is unset"), "{message}");
    archived.prune_before(14);
    archived.finish_erasure().unwrap();
}

#[test]
fn read_whose_object_is_replaced_meanwhile_succeeds() {
    let mut archived = ArchivedCluster::start(1);
    archived.add_batches(28);
    archived.prune_before(5);
    let leader = archived.cluster.find_leader(0).unwrap();
    let reader = (leader + 1) % NODE_COUNT;
    // The reader learns the leader, and gets its reply to the next read only after the erasure.
    let request = LogRequest::Read(create_read(5, 5));
    let expected = archived.cluster.call(reader, request.clone());
    assert!(expected.is_ok());
    archived.cluster.block_links([(leader, reader)]);
    let request_id = archived.cluster.send_request(reader, request);
    for _ in 0..100 {
        _ = archived.cluster.call(leader, LogRequest::EraseBefore(5));
        archived.cluster.seal(leader, None).unwrap();
        if archived.find_unerased_epochs().is_empty() {
            break;
        }
    }
    assert_eq!(archived.find_unerased_epochs(), [0; 0]);
    archived.cluster.network.blocked_links.clear();
    archived.cluster.run_for(2000);
    assert_eq!(archived.cluster.take_reply(request_id), Some(expected));
}

#[test]
fn pruned_head_does_not_count_as_lost_while_a_computation_has_no_checkpoint() {
    let mut archived = ArchivedCluster::start(1);
    archived.add_batches(14);
    archived.prune_before(14);
    archived.cluster.run_for(500);
    assert!(archived.store.read_input_objects().is_empty());
    archived.cluster.view.replay_epoch = Some(0);
    archived.add_batches(14);
    assert_eq!(archived.cluster.view.get_first_required_input_epoch(), 0);
    assert!(!archived.store.read_input_objects().is_empty());
}
