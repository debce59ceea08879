//! Disks that fill one after another, and stay full.

use crate::handle::WorldHandle;
use crate::operator::wait_for_health;
use crate::{Scenario, Violation, audit_history, run_alongside, run_world, writers};

/// Fills the disk of each of `machines`, and expects checkpoints to continue after each. With
/// `frees_previous`, only one disk is full at a time.
async fn fill_disks(
    handle: &WorldHandle,
    machines: [usize; 2],
    frees_previous: bool,
) -> Result<(), Violation> {
    wait_for_health(handle).await?;
    let reserved_bytes =
        gyre_protocol::WriteClass::Checkpoint.get_min_reserve(&handle.world().scenario.settings);
    let disks = machines.map(|machine| handle.world().machines[machine].disk.clone());
    let get_checkpoint_epoch = || handle.world().checker.view.as_ref()?.checkpoint_epoch();
    for (machine, disk) in machines.into_iter().zip(&disks) {
        disk.set_capacity(disk.count_used_bytes() + reserved_bytes / 2);
        handle.sleep_millis(20_000..21_000).await;
        let epoch = get_checkpoint_epoch();
        handle.sleep_millis(7000..8000).await;
        assert!(
            get_checkpoint_epoch() > epoch,
            "the disk of machine {machine} stalls the job"
        );
        if frees_previous {
            disk.set_capacity(u64::MAX);
        }
    }
    disks.iter().for_each(|disk| disk.set_capacity(u64::MAX));
    wait_for_health(handle).await?;
    audit_history(handle).await
}

#[test]
fn second_full_disk_does_not_stall_a_small_cluster() {
    for (node_count, machines, frees_previous) in
        [(3, [0, 1], true), (4, [1, 2], false), (5, [3, 0], false)]
    {
        let scenario = Scenario::for_scale_test(1, node_count, node_count);
        let report = run_world(&scenario, async move |handle| {
            (0..node_count).for_each(|machine| handle.world().start_process(machine));
            let workload = async {
                writers::load_initial_graph(&handle).await?;
                writers::run_producer(&handle, "first").await
            };
            run_alongside(workload, fill_disks(&handle, machines, frees_previous)).await
        });
        assert!(report.violation.is_none(), "{node_count} nodes: {report}");
    }
}
