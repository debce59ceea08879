//! The loss of all replicas of a partition.

use gyre_protocol::input::{LogRequest, ProducerSequence};

use crate::handle::WorldHandle;
use crate::operator::{get_status, wait_until};
use crate::world::Shutdown;
use crate::writers::{append_until_saved, prepare_padded_batch};
use crate::{Scenario, Violation, run_world};

/// Saves a batch in epoch 0, empties the disks of its partition, and expects the epoch to stay incomplete.
async fn lose_initial_input(handle: WorldHandle) -> Result<(), Violation> {
    let handle = &handle;
    let machine_count = handle.world().machines.len();
    (0..machine_count).for_each(|machine| handle.world().start_process(machine));
    let producer = ProducerSequence {
        name: "load".to_owned(),
        sequence: 0,
        cursor: None,
    };
    let mut batch = prepare_padded_batch(handle, (10, 0), None, Some(producer));
    batch.request.is_initial = true;
    append_until_saved(handle, &batch).await?;
    handle.sleep_millis(10_000..11_000).await;

    let view = handle.expect_view();
    let replicas = &view.partitions[0].replicas;
    assert!(
        !replicas
            .iter()
            .any(|node| view.metadata_replicas.contains(node))
    );
    for machine in replicas.iter().map(|node| node.0 as usize) {
        let image = handle.world().machines[machine].initial_image.clone();
        (handle.world()).replace_disk(machine, Shutdown::PowerLoss, &image);
    }
    (0..machine_count).for_each(|machine| handle.world().start_process(machine));
    wait_until(handle, "the report of the loss", async || {
        let seal = LogRequest::Seal { epoch: Some(0) };
        let reply = handle.request_log(handle.draw_machine(), seal).await;
        assert!(reply.is_err(), "epoch 0 is sealed without its input");
        let status = get_status(handle).await;
        let mut issues = status
            .into_iter()
            .flat_map(|status| status.redundancy_issues);
        Ok(issues.find(|issue| issue.contains("has lost saved input")))
    })
    .await
    .map(drop)
}

#[test]
fn loss_of_all_replicas_before_the_first_complete_epoch_stops_the_cluster() {
    let report = run_world(&Scenario::for_scale_test(1, 12, 1), lose_initial_input);
    assert!(report.violation.is_none(), "{report}");
}
