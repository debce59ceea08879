//! A graph that crosses the edge count from which the scale of rank is proportional to it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use gyre_dataflow::Epoch;
use gyre_model::{BatchWriter, GraphEvent, RankSettings, SummaryPayload};
use gyre_protocol::input::{LogRequest, LogResponse, ProducerSequence};

use crate::handle::WorldHandle;
use crate::operator::wait_until;
use crate::recomputations::restart_without_checkpoints;
use crate::workload::get_account_id;
use crate::world::Shutdown;
use crate::{Profile, Scenario, Violation, audit_history, run_world, writers};

const NODE_COUNT: usize = 4;
const DEGREE: u64 = 1024;

/// With this many followers, the graph has the least edge count that is scaled.
const THRESHOLD_COUNT: u64 = RankSettings::MIN_SCALED_EDGE_COUNT / DEGREE;

/// Returns the events by which each account with one of `indexes` follows, or unfollows, `DEGREE` others.
fn list_edge_events(indexes: Range<u64>, is_follow: bool) -> impl Iterator<Item = GraphEvent> {
    indexes.flat_map(move |index| {
        (index + 1..=index + DEGREE).map(move |target_index| {
            let (source, target) = (get_account_id(index), get_account_id(target_index));
            match is_follow {
                true => GraphEvent::Follow { source, target },
                false => GraphEvent::Unfollow { source, target },
            }
        })
    })
}

/// Saves `events` as `epoch`, and seals that.
async fn seal_events(
    handle: &WorldHandle,
    epoch: Epoch,
    events: Vec<GraphEvent>,
) -> Result<(), Violation> {
    for (index, events) in events.chunks(1 << 16).enumerate() {
        let mut writer = BatchWriter::new();
        (events.iter()).for_each(|&event| writer.push_graph_event(event));
        let producer = ProducerSequence {
            name: format!("edges-{epoch}-{index}"),
            sequence: 0,
            cursor: None,
        };
        let mut request = writers::create_request(writer.event_count(), writer.finish().into());
        (request.producer, request.is_initial) = (Some(producer), epoch == 0);
        writers::save_request(handle, request).await?;
    }
    wait_until(handle, "a seal", async || {
        let request = LogRequest::Seal { epoch: Some(epoch) };
        let reply = handle.request_log(handle.draw_machine(), request).await;
        Ok(matches!(reply, Ok(LogResponse::Sealed(_))).then_some(()))
    })
    .await
}

/// Grows the graph beyond the threshold and shrinks it below again, with a fault after each seal.
async fn cross_threshold(handle: WorldHandle) -> Result<(), Violation> {
    let handle = &handle;
    (0..NODE_COUNT).for_each(|machine| handle.world().start_process(machine));
    let (mut previous_count, mut scales) = (0, BTreeSet::new());
    let counts = [-1, 1, 40, 41, 7, 0, -2].map(|step| THRESHOLD_COUNT.strict_add_signed(step));
    for (epoch, count) in (0..).zip(counts) {
        let indexes = count.min(previous_count)..count.max(previous_count);
        let mut events = Vec::from_iter(list_edge_events(indexes, count > previous_count));
        // The fourth seed changes the seed scale.
        let source = get_account_id(epoch);
        events.push(GraphEvent::AddSeed { source });
        previous_count = count;
        seal_events(handle, epoch, events).await?;
        if epoch == 4 {
            restart_without_checkpoints(handle);
        } else if epoch > 0 {
            let machine = epoch as usize % NODE_COUNT;
            handle.world().stop_process(machine, Shutdown::PowerLoss);
            handle.world().start_process(machine);
        }
        let get_epoch = || handle.world().checker.announced_epoch;
        let is_complete = async || Ok(get_epoch().filter(|&it| it >= epoch));
        wait_until(handle, "a completion", is_complete).await?;
        // The next epoch is then checkpointed.
        handle.sleep(Duration::from_secs(4)).await;
        let summary = handle.world().checker.results.encode_summary(epoch);
        let summary = SummaryPayload::decode(&summary).unwrap().content;
        assert_eq!(summary.edge_count, count * DEGREE);
        scales.insert(summary.units_per_seed);
    }
    scales.retain(|scale| !scale.is_power_of_two());
    assert_eq!(scales.len(), 4, "the proportional scales are {scales:?}");
    audit_history(handle).await
}

#[test]
fn proportional_scale_is_exact_after_restores_and_a_recomputation() {
    let mut scenario = Scenario {
        profile: Profile::Overlapping,
        ..Scenario::for_scale_test(0, NODE_COUNT, NODE_COUNT)
    };
    scenario.job.epochs.interval_ms = 0;
    scenario.settings.epoch_interval = Duration::ZERO;
    scenario.settings.stop_on_job_failure = true;
    let report = run_world(&scenario, cross_threshold);
    assert!(report.violation.is_none(), "{report}");
}
