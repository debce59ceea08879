//! The erasure of a deleted account under faults, with a search of the disks at the moment of its success.

use std::collections::BTreeSet;
use std::sync::Arc;

use gyre_archive::faulty_store::{FaultyStore, PlannedFault, StoreFault};
use gyre_control::pruner::{ErasureStep, ErasureTarget, plan_erasure};
use gyre_dataflow::testing::list_id_patterns;
use gyre_model::{AccountId, BatchWriter, Event};
use gyre_node::find_worker_file_before;
use gyre_protocol::control::ErasureCommand;
use gyre_protocol::input::{AppendRequest, ProducerSequence};

use super::tests::run_script_with_archive;
use super::*;
use crate::faults::{Fault, run_fault};
use crate::operator::{report_stall, wait_for_health};
use crate::recomputations::restart_without_checkpoints;
use crate::run_alongside;
use crate::scenario::choose;
use crate::workload::get_account_id;
use crate::world::Shutdown;
use crate::writers::save_request;

const ACCOUNT: AccountId = 0x9e37_79b9_7f4a_7c15;
const TOPIC: &str = "Zq7-deleted-Kx93";
const ERASURE_TIMEOUT: Duration = Duration::from_secs(600);

const FAULTS: [Fault; 8] = [
    Fault::DrainAndJoin,
    Fault::SlowDisk,
    Fault::Restart(Shutdown::Crash),
    Fault::Restart(Shutdown::TornPowerLoss),
    Fault::PowerLossDuringWrite,
    Fault::Pause,
    Fault::CutLink,
    Fault::ClusterRestart(Shutdown::PowerLoss),
];

/// Appends `events`, and returns an epoch that does not precede theirs.
async fn append_events(
    handle: &WorldHandle,
    name: &str,
    events: &[Event],
) -> Result<Epoch, Violation> {
    let mut writer = BatchWriter::new();
    (events.iter()).for_each(|event| writer.push_event(event).unwrap());
    let request = AppendRequest {
        producer: Some(ProducerSequence {
            name: name.to_owned(),
            sequence: 0,
            cursor: None,
        }),
        event_count: writer.event_count(),
        payload: writer.finish().into(),
        ..AppendRequest::default()
    };
    save_request(handle, request).await?;
    Ok(handle.world().checker.input.last_receipt_epoch().unwrap())
}

async fn wait_for_epoch(handle: &WorldHandle, epoch: Epoch) -> Result<(), Violation> {
    let is_complete = || handle.world().checker.announced_epoch >= Some(epoch);
    wait_until(handle, "an epoch", async || Ok(is_complete().then_some(()))).await
}

fn list_account_patterns() -> Vec<Vec<u8>> {
    [list_id_patterns(ACCOUNT), vec![TOPIC.into()]].concat()
}

fn has_account(store: &FaultyStore) -> bool {
    let (objects, patterns) = (store.read_input_objects(), list_account_patterns());
    let is_stored =
        |pattern: &Vec<u8>| (objects.iter()).any(|it| memchr::memmem::find(it, pattern).is_some());
    patterns.iter().any(is_stored)
}

/// Returns the machines whose disks would hold the account or its topic after a power loss.
fn list_account_machines(handle: &WorldHandle) -> Vec<MachineIndex> {
    let patterns = list_account_patterns();
    let machines = &handle.world().machines;
    (0..machines.len())
        .filter(|&index| patterns.iter().any(|it| machines[index].has_synced(it)))
        .collect()
}

/// Returns the next command toward `target` that is due, after asking every machine as the server does.
async fn erase_files(
    handle: &WorldHandle,
    epoch: Epoch,
    window_epochs: Epoch,
) -> Option<ErasureCommand> {
    let view = get_view(handle);
    let target = ErasureTarget::new(&view, epoch, window_epochs);
    if let Some(command) = target.plan_request(&view) {
        return Some(command);
    }
    let (mut is_finished, mut snapshot_parts) = (true, Vec::new());
    let mut erased_partitions = BTreeSet::new();
    let machine_count = handle.world().machines.len();
    for machine in 0..machine_count {
        let request = LogRequest::EraseBefore(target.first_log_epoch);
        let Ok(LogResponse::Erasure(log)) = handle.request_log(machine, request).await else {
            return None;
        };
        let request = ControlRequest::EraseBefore(target.first_summary_epoch);
        let reply = handle.request_control(machine, request).await;
        let disk = handle.world().machines[machine].disk.clone();
        is_finished &= log.is_finished
            && matches!(reply, Ok(ControlReply::Erased(true)))
            && matches!(
                find_worker_file_before(&disk, target.checkpoint_epoch),
                Ok(None)
            );
        snapshot_parts.extend(log.snapshot_parts);
        let results = log.archive_results.into_iter();
        erased_partitions
            .extend(results.filter_map(|(partition, it)| it.is_ok().then_some(partition)));
    }
    is_finished &= erased_partitions.len() == view.partitions.len();
    let cluster_id = handle.world().cluster.cluster_id;
    let part_epoch = target.find_part_epoch(&view, window_epochs, cluster_id, snapshot_parts);
    target
        .plan_record(&view, part_epoch)
        .filter(|_| is_finished)
}

/// Takes the steps of [`plan_erasure`] until the deletion of `deletion_epoch` counts as erased.
async fn run_erasure(handle: &WorldHandle, deletion_epoch: Epoch) -> Result<(), Violation> {
    let window_epochs = handle.world().scenario.job.trending.window_epochs;
    let deadline = handle.now() + ERASURE_TIMEOUT;
    while (get_view(handle).get_first_unerased_epoch(deletion_epoch + 1)).is_some() {
        if handle.now() > deadline {
            return Err(report_stall(handle, "the erasure").await);
        }
        let (view, time) = (get_view(handle), handle.now().as_millis() as u64);
        let command = match plan_erasure(&view, window_epochs, time, Duration::from_secs(1), false)
        {
            ErasureStep::Idle => None,
            ErasureStep::Blocked(_) => prune_complete_epochs(handle).await.and(None),
            ErasureStep::Administer(command) => Some(command),
            ErasureStep::ForceSnapshot(epoch) => {
                access_pruner(handle, |pruner| pruner.force_snapshot(epoch)).and(None)
            }
            ErasureStep::EraseFiles(epoch) => erase_files(handle, epoch, window_epochs).await,
        };
        match command {
            Some(command) => _ = administer(handle, AdminCommand::Erasure(command)).await,
            None => handle.sleep_millis(50..500).await,
        }
    }
    assert_eq!(list_account_machines(handle), [0; 0]);
    Ok(())
}

/// Injects faults around the full checkpoints from `epoch` on. The first `loses_checkpoints` on all machines.
async fn inject_faults(
    handle: &WorldHandle,
    epoch: Epoch,
    loses_checkpoints: bool,
) -> Result<(), Violation> {
    if loses_checkpoints {
        restart_without_checkpoints(handle);
    }
    for epoch in [0, epoch - 100, epoch + handle.draw_number(0..50), 0] {
        wait_for_epoch(handle, epoch).await?;
        let fault = choose(&mut handle.random(), &FAULTS);
        run_fault(handle, fault, handle.draw_machine()).await?;
    }
    wait_for_health(handle).await
}

/// Keeps corrupting or delaying single requests to `store`.
async fn inject_store_faults(
    handle: &WorldHandle,
    store: &FaultyStore,
) -> Result<Infallible, Violation> {
    loop {
        let kind = choose(&mut handle.random(), &StoreFault::ALL);
        let positions = match kind {
            // The directory stays intact. Otherwise the erasure would rightly name the object, and fail.
            StoreFault::LateCorruptWrite => 0..4,
            _ => 0..100_000,
        };
        store.plan_fault(Some(PlannedFault {
            kind,
            skipped_count: handle.draw_number(0..4) as usize,
            position: handle.draw_number(positions) as usize,
        }));
        handle.sleep_millis(20..200).await;
        if handle.draw_number(0..10) == 0 {
            store.complete_late_requests();
        }
    }
}

/// Deletes and erases an account under the faults of `seed`, with an archive in `store` if there is one.
fn run_erasure_scenario(seed: u64, store: Option<Arc<FaultyStore>>) {
    let adjust_scenario = |scenario: &mut crate::Scenario| {
        (scenario.copy_count, scenario.account_count) = (1 + seed as usize % 2, 20);
        scenario.settings.epoch_interval = Duration::from_millis(25);
        scenario.settings.checkpoint_interval = Duration::from_millis(500);
        scenario.settings.archive_object_bytes = 2 << 10;
        if !seed.is_multiple_of(3) {
            scenario.settings.max_resident_batch_bytes = 0;
        }
    };
    let archive = store.as_ref().map(FaultyStore::open_archive);
    run_script_with_archive(seed, adjust_scenario, archive, async move |handle| {
        let (source, target) = (ACCOUNT, get_account_id(0));
        let mut events = vec![
            Event::Follow { source, target },
            Event::AddSeed { source },
            Event::Message {
                source,
                topics: vec![TOPIC.to_owned()],
            },
        ];
        if store.is_some() {
            // The partition then has enough input for an object.
            events.extend((0..500).map(|_| Event::Message {
                source: target,
                topics: vec![format!("{:x}", handle.draw_number(0..u64::MAX))],
            }));
        }
        wait_for_epoch(handle, append_events(handle, "account", &events).await?).await?;
        let epoch = append_events(handle, "deletion", &[Event::DeleteAccount { source }]).await?;
        wait_for_epoch(handle, epoch + 140).await?;
        match &store {
            Some(store) => {
                let is_archived = async || Ok(has_account(store).then_some(()));
                wait_until(handle, "an upload", is_archived).await?;
            }
            None => assert!(list_account_machines(handle).len() >= 3),
        }
        let prune = async || Ok(prune_complete_epochs(handle).await);
        wait_until(handle, "a prune", prune).await?;
        let faults = inject_faults(handle, epoch + 790, seed % 4 >= 2);
        let erasure = async { futures::try_join!(run_erasure(handle, epoch), faults).map(drop) };
        let Some(store) = store else {
            return erasure.await;
        };
        run_alongside(inject_store_faults(handle, &store), erasure).await?;
        store.plan_fault(None);
        assert!(
            !has_account(&store),
            "seed {seed}: the archive has the account"
        );
        store.complete_late_requests();
        Ok(())
    });
}

/// Returns the number of seeds in `GYRE_ERASURE_SEED_COUNT`, or `default_count`.
fn read_seed_count(default_count: u64) -> u64 {
    std::env::var("GYRE_ERASURE_SEED_COUNT").map_or(default_count, |it| it.parse().unwrap())
}

#[test]
fn no_disk_holds_an_account_once_its_erasure_is_recorded() {
    (0..read_seed_count(4)).for_each(|seed| run_erasure_scenario(seed, None));
}

#[test]
fn erasure_survives_corrupt_and_late_replies_of_the_store() {
    (0..read_seed_count(2)).for_each(|seed| run_erasure_scenario(seed, Some(Arc::default())));
}
