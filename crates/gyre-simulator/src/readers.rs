//! Clients that read summaries and results.

use std::convert::Infallible;

use gyre_dataflow::{Epoch, HISTORY_EPOCHS, QueryError};
use gyre_model::AccountId;
use gyre_model::api::{PathRequest, RankRequest, ResultStatus, TraversalDirection};
use gyre_protocol::control::{ControlReply, ControlRequest};
use gyre_protocol::input::{BatchKind, LogRequest, LogResponse, ReadRequest};

use gyre_social::{TraversalError, TraversalLimits};

use crate::Violation;
use crate::checker::DAMPING_PERCENT;
use crate::handle::WorldHandle;
use crate::workload::get_account_id;
use crate::world::MachineIndex;

/// Asks random nodes for `latest`, which must not be older than any earlier announcement.
pub async fn run_latest_reader(handle: &WorldHandle) -> Result<Infallible, Violation> {
    loop {
        handle.sleep_millis(0..300).await;
        let machine = handle.draw_machine();
        let announced_epoch = handle.world().checker.announced_epoch;
        let request = ControlRequest::GetLatest { allow_stale: false };
        let Ok(ControlReply::Latest(summary)) = handle.request_control(machine, request).await
        else {
            continue;
        };
        let epoch = summary.as_ref().map(|summary| summary.epoch);
        if epoch < announced_epoch {
            return Err(Violation::WrongAnnouncement(format!(
                "machine {machine} answered latest with {epoch:?} after {announced_epoch:?} was announced"
            )));
        }
        if let Some(summary) = summary {
            handle.world().check_summary(&summary)?;
        }
    }
}

/// Queries random nodes about random complete epochs, and about the epochs in flight.
pub async fn run_result_reader(handle: &WorldHandle) -> Result<Infallible, Violation> {
    loop {
        handle.sleep_millis(0..400).await;
        let machine = handle.draw_machine();
        let Some(announced_epoch) = handle.world().checker.announced_epoch else {
            continue;
        };
        let max_age = if handle.draw_bool(0.7) {
            3
        } else {
            HISTORY_EPOCHS
        };
        let epoch = announced_epoch - handle.draw_number(0..max_age.min(announced_epoch + 1));
        match handle.draw_number(0..4) {
            0 => _ = read_summaries(handle, machine, epoch, epoch + 5).await?,
            1 => read_provisional_results(handle, machine).await?,
            _ => _ = read_account(handle, machine, epoch).await?,
        }
    }
}

/// Checks the summaries that `machine` returns for a range, and returns how many there were.
pub async fn read_summaries(
    handle: &WorldHandle,
    machine: MachineIndex,
    from: Epoch,
    to: Epoch,
) -> Result<u64, Violation> {
    let request = ControlRequest::GetSummaries { from, to, step: 1 };
    let Ok(ControlReply::Summaries(summaries)) = handle.request_control(machine, request).await
    else {
        return Ok(0);
    };
    for (expected_epoch, summary) in (from..).zip(&summaries) {
        if summary.epoch != expected_epoch {
            return Err(Violation::WrongAnnouncement(format!(
                "machine {machine} returned epoch {} in place of {expected_epoch}",
                summary.epoch
            )));
        }
        handle.world().check_summary(summary)?;
    }
    Ok(summaries.len() as u64)
}

/// Checks a random account and its community at `epoch`, and returns whether both were answered.
pub async fn read_account(
    handle: &WorldHandle,
    machine: MachineIndex,
    epoch: Epoch,
) -> Result<bool, Violation> {
    read_account_of(handle, machine, None, epoch).await
}

/// Like [`read_account`], from the rebuild with the generation `rebuild` if that is given.
pub async fn read_account_of(
    handle: &WorldHandle,
    machine: MachineIndex,
    rebuild: Option<u64>,
    epoch: Epoch,
) -> Result<bool, Violation> {
    let account_count = handle.world().scenario.account_count;
    let account = get_account_id(handle.draw_number(0..account_count + 1));
    let has_traversals = handle.world().scenario.has_investigations;
    let requests = has_traversals.then(|| draw_traversals(handle, account));
    let result = handle.read_results(machine, rebuild, Some(epoch), async |reader| {
        let mut replies = None;
        if let Some((rank_request, path_request)) = &requests {
            let limits = TraversalLimits::default();
            let rank = reader.compute_rank(epoch, rank_request, DAMPING_PERCENT, limits);
            let traversals =
                futures::try_join!(rank, reader.find_path(epoch, path_request, limits));
            replies = Some(traversals.map_err(|error| match error {
                TraversalError::Query(error) => error,
                TraversalError::WorkLimitExceeded(message) => QueryError::Invalid(message),
            })?);
        }
        let rows = reader.get_accounts(epoch, &[account], 1).await?;
        Ok((rows, reader.get_community(epoch, account).await?, replies))
    });
    let result = result.await;
    let checker = &handle.world().checker;
    match result {
        // The server replies 410, and workers that started from a snapshot have no such epoch.
        _ if rebuild.is_none() && epoch < checker.get_oldest_epoch() => Ok(false),
        Ok((rows, community, replies)) => {
            if let Some((requests, replies)) = requests.zip(replies) {
                (checker.results).check_traversals(epoch, &requests, &replies)?;
            }
            checker.results.check_account(epoch, &rows[0])?;
            checker
                .results
                .check_community(epoch, account, &community)?;
            Ok(true)
        }
        Err(QueryError::Unavailable(_) | QueryError::Overloaded) => Ok(false),
        Err(QueryError::EpochNotRetained { .. })
            if rebuild.is_none() && checker.announced_epoch >= Some(epoch + 300) =>
        {
            Ok(false)
        }
        Err(error) => Err(Violation::WrongResult(format!(
            "a query at epoch {epoch} of {:?} failed: {error}",
            checker.announced_epoch
        ))),
    }
}

/// Draws a rank query and a path query that start at `account`.
fn draw_traversals(handle: &WorldHandle, account: AccountId) -> (RankRequest, PathRequest) {
    let account_count = handle.world().scenario.account_count;
    let other_account = get_account_id(handle.draw_number(0..account_count));
    let direction = match handle.draw_number(0..4) {
        0 => TraversalDirection::Forward,
        1 => TraversalDirection::Reverse,
        _ => TraversalDirection::Both,
    };
    let rank_request = RankRequest {
        direction,
        limit: handle.draw_number(1..20),
        ..RankRequest::new(vec![account, other_account])
    };
    let path_request = PathRequest {
        direction,
        max_degree: handle.draw_number(2..20),
        ..PathRequest::new(account, other_account)
    };
    (rank_request, path_request)
}

/// Checks that `partition` holds exactly the delivered batches through `to_epoch`, and returns
/// whether the log answered.
pub async fn read_partition(
    handle: &WorldHandle,
    partition: usize,
    to_epoch: Epoch,
) -> Result<bool, Violation> {
    let machine = handle.draw_machine();
    let from_epoch = handle.world().checker.get_oldest_epoch();
    let mut request = ReadRequest {
        partition,
        from_epoch,
        to_epoch,
        cursor: None,
    };
    let mut batches = Vec::new();
    loop {
        let Ok(LogResponse::Page(page)) =
            handle.request_log(machine, LogRequest::Read(request)).await
        else {
            return Ok(false);
        };
        batches.extend(
            (page.batches.into_iter()).filter(|batch| batch.kind != BatchKind::SnapshotPart),
        );
        request.cursor = page.next_cursor;
        if request.cursor.is_none() {
            break;
        }
    }
    let world = handle.world();
    let expected = world
        .checker
        .input
        .list_batches(partition)
        .filter(|batch| (from_epoch..=to_epoch).contains(&batch.epoch));
    if expected.eq(&batches) {
        return Ok(true);
    }
    Err(Violation::LostInput(format!(
        "partition {partition} reads differently from how it was delivered"
    )))
}

/// Checks that provisional results are labeled with an epoch that has reached the dataflow.
async fn read_provisional_results(
    handle: &WorldHandle,
    machine: MachineIndex,
) -> Result<(), Violation> {
    let reply = match handle
        .read_results(machine, None, None, async |reader| {
            reader.get_provisional().await
        })
        .await
    {
        Ok(reply) => reply,
        Err(QueryError::Unavailable(_) | QueryError::Overloaded) => return Ok(()),
        Err(error) => {
            return Err(Violation::WrongResult(format!(
                "a provisional query failed: {error}"
            )));
        }
    };
    let world = handle.world();
    for result in reply.results {
        let is_delivered = |partition| {
            world
                .checker
                .input
                .get_epoch(partition, result.epoch)
                .is_some()
        };
        if result.status != ResultStatus::Provisional
            || !(0..world.scenario.count_partitions()).any(is_delivered)
        {
            return Err(Violation::WrongResult(format!("{result:?} is mislabeled")));
        }
    }
    Ok(())
}
