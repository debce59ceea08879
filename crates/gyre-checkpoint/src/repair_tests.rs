//! Tests of a repair between two stores while the source keeps saving deltas.

use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::{CheckpointMode, Epoch, StateDelta, TableDelta};
use gyre_fs::SimulatedFileSystem;
use gyre_protocol::checkpoint::{LocalRequest, RunInfo, StoreBody, StorePeerMessage};
use gyre_protocol::control::{CommittedCheckpoint, build_initial_view};
use gyre_protocol::testing::{build_cluster, create_context};
use gyre_protocol::{
    ClusterConfig, CopyBudget, Instant, Message, NodeId, Outbox, Output, ServiceContext,
};

use super::SLICE_LENGTH;
use super::catalog::Catalog;
use super::directory::RunDirectory;
use super::metrics::StoreMetrics;
use super::testing::{build_delta, save_delta, visit_records};
use super::worker_store::WorkerStore;

const PERMANENT_BYTES: usize = 20_000;
const EXPIRING_BYTES: usize = 80_000;
const LIFETIME_EPOCHS: Epoch = 2;
const INITIAL_EPOCH_COUNT: Epoch = 50;

/// Returns a delta with a permanent record, and with one that expires after [`LIFETIME_EPOCHS`].
fn build_expiring_delta(epoch: Epoch) -> StateDelta {
    let key = epoch as u8;
    let mut delta = build_delta(epoch, [(1, vec![key], Some(vec![key; PERMANENT_BYTES]))]);
    let mut id = delta.tables[0].id.clone();
    id.table = 0;
    let mut table = TableDelta::for_checkpoint(id, epoch, CheckpointMode::Complete);
    table.put(&[key], &[key; EXPIRING_BYTES]);
    table.delete(&[key.wrapping_sub(LIFETIME_EPOCHS as u8)]);
    table.expire_before((epoch + 1).saturating_sub(LIFETIME_EPOCHS));
    delta.tables.push(table);
    delta
}

fn list_records(directory: &RunDirectory, runs: &[RunInfo]) -> Vec<(u8, Vec<u8>, Vec<u8>)> {
    let mut records = Vec::new();
    visit_records(directory, runs, |table, key, value| {
        records.push((table, key.to_vec(), value.to_vec()))
    });
    records
}

/// Repairs at 125% of the rate of the deltas, of which the source saves one per second and commits one
/// per three. The link breaks after each of `interruption_seconds`. Returns the duration and the sent bytes.
fn measure_repair(interruption_seconds: &[u64]) -> (u64, usize) {
    let cluster = Arc::new(ClusterConfig {
        copy_count: 2,
        ..build_cluster(2, 0, 1)
    });
    let nodes = [NodeId(0), NodeId(1)];
    let mut view = build_initial_view(&cluster);
    let placement = &mut view.workers[0];
    (placement.primary, placement.copy) = (nodes[0], None);
    placement.checkpoint_holders = nodes.into();
    let contexts = nodes.map(|node| ServiceContext {
        copy_budget: Arc::new(CopyBudget::new(
            (PERMANENT_BYTES + EXPIRING_BYTES) as u64 * 5 / 4,
        )),
        ..create_context(
            node,
            &cluster,
            &Arc::default(),
            &SimulatedFileSystem::new(0),
        )
    });
    let directories =
        (contexts.each_ref()).map(|it| RunDirectory::for_worker(it, view.generation, 0));
    let mut runs = Vec::new();
    for epoch in 0..INITIAL_EPOCH_COUNT {
        save_delta(
            &directories[0],
            &mut runs,
            &build_expiring_delta(epoch),
            SLICE_LENGTH,
        );
    }
    let mut stores = (contexts.each_ref())
        .map(|it| WorkerStore::open(it, &view, 0, StoreMetrics::new(&it.metrics)).unwrap());
    let create_request = |request| (nodes[0], nodes[0], StoreBody::Local(request));
    let (session, mut sent_bytes) = (1, 0);
    let mut messages = vec![create_request(LocalRequest::Open { session })];
    for step in 0..6_000 {
        let (now, second) = (Instant::ZERO + Duration::from_millis(10 * step), step / 100);
        let committed_epoch = INITIAL_EPOCH_COUNT - 1 + second / 3 * 3;
        view.committed_checkpoint = Some(CommittedCheckpoint {
            epoch: committed_epoch,
            holders: vec![vec![nodes[0]]],
        });
        if step % 100 == 1 {
            let delta = build_expiring_delta(INITIAL_EPOCH_COUNT + second);
            messages.push(create_request(LocalRequest::Restored { session }));
            messages.push(create_request(LocalRequest::Save { session, delta }));
        }
        if step % 100 == 50 && interruption_seconds.contains(&second) {
            stores[1].handle_unreachable_node(nodes[0]);
        }
        for (store, node) in stores.iter_mut().zip(nodes) {
            let outbox = &mut Outbox::default();
            for (from, _, body) in messages.extract_if(.., |message| message.1 == node) {
                store.handle_message(now, from, body, outbox).unwrap();
            }
            store.save_slices(now, &view, 16).unwrap();
            store.download_slice(now, &view, outbox).unwrap();
            store.poll(now, &view, true, outbox).unwrap();
            for output in outbox.drain() {
                if let Output::Send(envelope) = output
                    && let Message::Store(message) = envelope.message
                {
                    if let StoreBody::Peer(StorePeerMessage::Chunk { data, .. }) = &message.body {
                        sent_bytes += data.len();
                    }
                    messages.push((node, envelope.to.node, message.body));
                }
            }
        }
        if (stores[1].build_report(&view)).is_some_and(|it| it.epochs.contains(&committed_epoch)) {
            let [expected, actual] = directories.each_ref().map(|directory| {
                let catalog = Catalog::from_iter(directory.recover_runs().unwrap());
                let checkpoint = catalog.find_checkpoint(committed_epoch).unwrap();
                list_records(directory, &catalog.find_path(checkpoint))
            });
            assert!(
                actual == expected,
                "the records of {committed_epoch} differ"
            );
            return (second, sent_bytes);
        }
    }
    panic!("the repair has not ended after {sent_bytes} bytes");
}

/// With all tables, the repair would take 200 s.
#[test]
fn repair_omits_expired_tables_and_continues_after_an_interruption() {
    for interruption_seconds in [&[][..], &[4, 7]] {
        let (seconds, sent_bytes) = measure_repair(interruption_seconds);
        assert!(
            seconds <= 16 && sent_bytes < 2_000_000,
            "{interruption_seconds:?}: {seconds} s, {sent_bytes} bytes"
        );
    }
}
