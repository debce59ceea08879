//! Faults that involve several machines in a fixed order.

use std::path::Path;

use gyre_protocol::NodeId;
use gyre_protocol::control::ClusterView;
use rand::seq::SliceRandom;

use crate::Violation;
use crate::faults::{
    Fault, list_pairs, mark_faulty, record_fault, restart_machines, run_fault, set_blocked,
};
use crate::handle::WorldHandle;
use crate::operator::{prune_history, wait_for_first_full_status, wait_for_health};
use crate::scenario::choose;
use crate::world::{MachineIndex, Shutdown};

/// Leaves the newest entries of one group only on an unreachable machine, while the other two
/// members, one lagging and one with an old disk, could form a quorum.
pub async fn run_stale_quorum(handle: &WorldHandle) {
    let members = draw_group(handle, list_raft_groups);
    let [lagging, rolled_back, current, ..] = members[..] else {
        return;
    };
    record_fault(handle, "StaleQuorum".to_owned(), rolled_back);
    let image = handle.world().machines[rolled_back].disk.capture_image();
    let lagging_pairs = list_pairs(handle, lagging, true, true);
    set_blocked(handle, &lagging_pairs, true);
    handle.sleep_millis(200..4000).await;

    handle
        .world()
        .replace_disk(rolled_back, Shutdown::PowerLoss, &image);
    set_blocked(handle, &lagging_pairs, false);
    let current_pairs = list_pairs(handle, current, true, true);
    set_blocked(handle, &current_pairs, true);
    handle.world().start_process(rolled_back);
    handle.sleep_millis(3000..12_000).await;
    set_blocked(handle, &current_pairs, false);
}

/// Stops several machines for longer than any timeout of the controller. Their disks stay intact.
pub async fn run_long_outage(handle: &WorldHandle, shutdown: Shutdown) -> Result<(), Violation> {
    if handle.draw_bool(0.5) {
        prune_history(handle).await?;
        handle.sleep_millis(0..8000).await;
    }
    let machines = match handle.draw_bool(0.7) {
        true => draw_group(handle, |view| {
            let workers = 0..view.workers.len();
            workers.map(|index| view.committed_holders(index)).collect()
        }),
        false => vec![
            handle.draw_machine(),
            handle.draw_machine(),
            handle.draw_machine(),
        ],
    };
    let Some(&first_machine) = machines.first() else {
        return Ok(());
    };
    record_fault(handle, "LongOutage".to_owned(), first_machine);
    for &machine in &machines {
        handle.world().stop_process(machine, shutdown);
    }
    if handle.draw_bool(0.5) {
        let others = (0..handle.world().machines.len()).filter(|index| !machines.contains(index));
        restart_machines(handle, others.collect(), shutdown).await;
    }
    handle.sleep_millis(130_000..200_000).await;
    restart_machines(handle, machines, shutdown).await;
    Ok(())
}

/// Stops all instances of one worker at once.
pub async fn run_worker_outage(handle: &WorldHandle, shutdown: Shutdown) {
    let view = handle.expect_view();
    let worker = handle.draw_number(0..view.workers.len() as u64) as usize;
    let machines = shuffle_machines(handle, &Vec::from_iter(view.workers[worker].instances()));
    for &machine in &machines {
        record_fault(handle, "WorkerOutage".to_owned(), machine);
        handle.world().stop_process(machine, shutdown);
    }
    handle.sleep_millis(0..15_000).await;
    restart_machines(handle, machines, shutdown).await;
}

/// Restarts up to three machines in turn with an empty or an old disk and their former ids. Each
/// restarts before it is marked down, and the next one at the first status that says `full`.
pub async fn run_rolling_wipe(handle: &WorldHandle) -> Result<(), Violation> {
    let machines = draw_group(handle, |view| {
        let holders = (view.workers.iter()).map(|worker| &worker.checkpoint_holders[..]);
        holders.chain(list_raft_groups(view)).collect()
    });
    let is_empty = handle.draw_bool(0.7);
    let capture_image = |&index: &MachineIndex| {
        let machine = &handle.world().machines[index];
        match is_empty {
            true => machine.initial_image.clone(),
            false => machine.disk.capture_image(),
        }
    };
    let images: Vec<_> = machines.iter().take(3).map(capture_image).collect();
    handle.sleep_millis(0..5000).await;
    for (machine, image) in machines.into_iter().zip(images) {
        record_fault(handle, "RollingWipe".to_owned(), machine);
        mark_faulty(handle, machine);
        handle
            .world()
            .replace_disk(machine, Shutdown::Crash, &image);
        handle.sleep_millis(0..20).await;
        handle.world().start_process(machine);
        wait_for_first_full_status(handle).await?;
        let world = handle.world();
        (0..world.checker.view.as_ref().map_or(0, |it| it.workers.len()))
            .try_for_each(|worker| world.checker.check_checkpoint_copies(worker))?;
    }
    Ok(())
}

fn list_raft_groups(view: &ClusterView) -> Vec<&[NodeId]> {
    let partitions = (view.partitions.iter()).map(|partition| &partition.replicas[..]);
    partitions.chain([&view.metadata_replicas[..]]).collect()
}

/// Returns the machines of a random one of the newest view's groups, in random order.
fn draw_group(
    handle: &WorldHandle,
    list_groups: fn(&ClusterView) -> Vec<&[NodeId]>,
) -> Vec<MachineIndex> {
    let view = handle.expect_view();
    let nodes = choose(&mut handle.random(), &list_groups(&view));
    shuffle_machines(handle, nodes)
}

/// Returns the machines of `nodes`, in random order.
fn shuffle_machines(handle: &WorldHandle, nodes: &[NodeId]) -> Vec<MachineIndex> {
    let world = &mut *handle.world();
    let mut machines: Vec<_> = (0..world.machines.len())
        .filter(|&index| nodes.contains(&world.machines[index].node_id))
        .collect();
    machines.shuffle(&mut world.scheduler.random);
    machines
}

/// Restarts one machine while no disk has space to spill batches. All disks still accept input.
pub async fn run_restart_with_short_disks(handle: &WorldHandle) -> Result<(), Violation> {
    let machine = handle.draw_machine();
    record_fault(handle, "ShortDisks".to_owned(), machine);
    let free_bytes = handle.world().scenario.settings.min_free_disk_bytes / 2 * 3;
    let disks = Vec::from_iter(handle.world().machines.iter().map(|it| it.disk.clone()));
    for disk in &disks {
        disk.set_capacity(disk.count_used_bytes() + free_bytes);
    }
    handle.sleep_millis(500..4000).await;
    run_fault(handle, Fault::Restart(Shutdown::Crash), machine).await?;
    wait_for_health(handle).await?;
    disks.iter().for_each(|disk| disk.set_capacity(u64::MAX));
    Ok(())
}

/// Corrupts spilled batches and checkpoints of one machine, and crashes another before any scrub.
/// The workers of all remaining machines must continue.
pub async fn run_restart_with_unscrubbed_corruption(handle: &WorldHandle) -> Result<(), Violation> {
    let (corrupt, crashed) = (handle.draw_machine(), handle.draw_machine());
    record_fault(handle, "UnscrubbedCorruption".to_owned(), corrupt);
    mark_faulty(handle, corrupt);
    mark_faulty(handle, crashed);
    handle.world().has_damaged_disk = true;
    let disk = handle.world().machines[corrupt].disk.clone();
    for _ in 0..handle.draw_number(1..8) {
        for directory in ["batches", "checkpoints"] {
            disk.corrupt_random_file(Path::new(directory));
        }
    }
    handle.world().stop_process(crashed, Shutdown::Crash);
    handle.sleep_millis(0..8000).await;
    handle.world().start_process(crashed);
    let scrub_interval = handle.world().scenario.settings.checkpoint_scrub_interval;
    handle.sleep(2 * scrub_interval).await;
    wait_for_health(handle).await
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::memory_faults::fill_memory;
    use crate::operator::wait_until;
    use crate::{Scenario, audit_history, run_alongside, run_world, writers};

    fn assert_confined_recovery(
        copy_count: usize,
        fault: impl AsyncFn(&WorldHandle) -> Result<(), Violation> + Copy + 'static,
    ) {
        assert_recovery(copy_count, |_| {}, fault);
    }

    fn assert_recovery(
        copy_count: usize,
        configure: fn(&mut Scenario),
        fault: impl AsyncFn(&WorldHandle) -> Result<(), Violation> + Copy + 'static,
    ) {
        for seed in 0..4 {
            let mut scenario = Scenario::for_scale_test(seed, 4, 4);
            scenario.copy_count = copy_count;
            scenario.settings.max_resident_batch_bytes = 1 << 10;
            scenario.settings.checkpoint_scrub_interval = Duration::from_secs(5);
            configure(&mut scenario);
            let report = run_world(&scenario, async move |handle| {
                (0..4).for_each(|machine| handle.world().start_process(machine));
                let workload = async {
                    writers::load_initial_graph(&handle).await?;
                    writers::run_producer(&handle, "first").await
                };
                let faults = async {
                    wait_for_health(&handle).await?;
                    fault(&handle).await?;
                    audit_history(&handle).await
                };
                run_alongside(workload, faults).await
            });
            assert!(report.violation.is_none(), "seed {seed}: {report}");
        }
    }

    #[test]
    fn recovery_is_confined_with_short_disks() {
        assert_confined_recovery(1, run_restart_with_short_disks);
    }

    #[test]
    fn recovery_is_confined_with_unscrubbed_corruption() {
        assert_confined_recovery(1, run_restart_with_unscrubbed_corruption);
    }

    /// Crashes `copy_count` copies of worker 0 between two checkpoints.
    async fn crash_copies(handle: &WorldHandle, copy_count: usize) -> Result<(), Violation> {
        handle.sleep(Duration::from_secs(20)).await;
        for node in handle.expect_view().workers[0].instances().take(copy_count) {
            let machine = node.0 as MachineIndex;
            mark_faulty(handle, machine);
            handle.world().stop_process(machine, Shutdown::Crash);
            handle.world().start_process(machine);
        }
        handle.sleep(Duration::from_secs(3)).await;
        wait_for_health(handle).await
    }

    #[test]
    fn loss_of_one_copy_rolls_no_other_worker_back() {
        assert_confined_recovery(2, async |handle| crash_copies(handle, 1).await);
    }

    #[test]
    fn loss_of_both_copies_rolls_no_other_worker_back() {
        assert_confined_recovery(2, async |handle| crash_copies(handle, 2).await);
    }

    /// Corrupts the checkpoints of the primary of worker 0, and returns the machine of its crashed copy.
    fn corrupt_primary_and_crash_copy(handle: &WorldHandle) -> MachineIndex {
        let nodes = Vec::from_iter(handle.expect_view().workers[0].instances());
        let [corrupt, crashed] = [0, 1].map(|index| nodes[index].0 as MachineIndex);
        mark_faulty(handle, corrupt);
        mark_faulty(handle, crashed);
        handle.world().has_damaged_disk = true;
        let disk = handle.world().machines[corrupt].disk.clone();
        (0..50).for_each(|_| _ = disk.corrupt_random_file(Path::new("checkpoints")));
        handle.world().stop_process(crashed, Shutdown::Crash);
        crashed
    }

    /// Corrupts the checkpoints of one copy of worker 0, and stops the other copy for `downtime`.
    async fn crash_copy_beside_corrupt_twin(
        handle: &WorldHandle,
        downtime: Duration,
    ) -> Result<(), Violation> {
        handle.sleep(Duration::from_secs(20)).await;
        let crashed = corrupt_primary_and_crash_copy(handle);
        handle.sleep(downtime).await;
        handle.world().start_process(crashed);
        wait_for_health(handle).await
    }

    /// The corruption is found only by the transfer to the successor.
    #[test]
    fn copy_that_returns_repairs_the_corrupt_checkpoint_of_its_twin() {
        let configure = |scenario: &mut Scenario| {
            scenario.settings.checkpoint_interval = Duration::from_millis(300);
            scenario.settings.checkpoint_scrub_interval = Duration::from_secs(600);
            scenario.settings.max_resident_batch_bytes = 64 << 20;
        };
        assert_recovery(2, configure, async |handle| {
            crash_copy_beside_corrupt_twin(handle, Duration::from_secs(20)).await
        });
    }

    /// The surviving instance writes a full checkpoint.
    #[test]
    fn recovery_of_a_copy_is_confined_if_its_twin_has_a_corrupt_checkpoint() {
        assert_confined_recovery(2, async |handle| {
            crash_copy_beside_corrupt_twin(handle, Duration::from_secs(300)).await
        });
    }

    #[test]
    fn full_checkpoint_that_did_not_fit_is_written_once_memory_is_free() {
        let configure = |scenario: &mut Scenario| {
            scenario.settings.max_repair_delay = Duration::ZERO;
            scenario.has_resource_limits = true;
        };
        assert_recovery(2, configure, async |handle| {
            handle.sleep(Duration::from_secs(5)).await;
            let machine = handle.expect_view().workers[0].primary.0 as MachineIndex;
            fill_memory(handle, machine, 82);
            let crashed_machine = corrupt_primary_and_crash_copy(handle);
            handle.sleep(Duration::from_secs(12)).await;
            let lost_epoch = handle.expect_view().checkpoint_epoch();
            fill_memory(handle, machine, 0);
            let is_replaced =
                async || Ok((handle.expect_view().checkpoint_epoch() > lost_epoch).then_some(()));
            wait_until(handle, "a new checkpoint", is_replaced).await?;
            handle.world().start_process(crashed_machine);
            wait_for_health(handle).await
        });
    }
}
