//! Clients that change the definitions of views, and read their groups.

use std::convert::Infallible;

use gyre_dataflow::QueryError;
use gyre_model::api::GroupRow;
use gyre_model::{AccountId, ViewCatalog, ViewRule};
use gyre_protocol::input::{AppendRequest, BatchKind, ProducerSequence};

use crate::Violation;
use crate::checker::compare_values;
use crate::handle::WorldHandle;
use crate::scenario::choose;
use crate::workload::get_account_id;
use crate::writers::save_request;

const CONDITIONS: [&str; 4] = [
    "1 = 1",
    "in_degree >= 1 and rank_units < 4 * in_degree",
    "rank_units > 1000 * in_degree",
    "in_degree + out_degree <= 4",
];

/// Replaces and deletes random views, retrying each catalog until it is saved.
pub async fn run_view_writer(handle: &WorldHandle) -> Result<Infallible, Violation> {
    let mut catalog = ViewCatalog::default();
    loop {
        let account_count = handle.world().scenario.account_count;
        let condition = choose(&mut handle.random(), &CONDITIONS);
        let rule = ViewRule {
            min_size: handle.draw_number(1..4),
            max_degree_sum: handle.draw_number(0..20 * account_count),
            ..ViewRule::new(condition)
        };
        let name = format!("view-{}", handle.draw_number(0..4));
        catalog.replace_rule(&name, handle.draw_bool(0.8).then_some(rule));
        let request = AppendRequest {
            kind: BatchKind::Definitions,
            producer: Some(ProducerSequence {
                name: String::new(),
                sequence: catalog.version - 1,
                cursor: None,
            }),
            payload: catalog.encode_payload().into(),
            ..AppendRequest::default()
        };
        save_request(handle, request).await?;
        handle.sleep_millis(0..2000 * catalog.version).await;
    }
}

/// Compares the groups of a random view, and the members of one, at random recent epochs.
pub async fn run_view_reader(handle: &WorldHandle) -> Result<Infallible, Violation> {
    loop {
        handle.sleep_millis(0..400).await;
        let Some(announced_epoch) = handle.world().checker.announced_epoch else {
            continue;
        };
        let epoch = announced_epoch.saturating_sub(handle.draw_number(0..200));
        let account_count = handle.world().scenario.account_count;
        let member = get_account_id(handle.draw_number(0..account_count));
        let view_index = handle.draw_number(0..4) as usize;
        let view = (handle
            .world()
            .checker
            .results
            .get_views(epoch)
            .get(view_index))
        .cloned();
        let Some(view) = view.filter(|view| !view.overflow) else {
            continue;
        };
        let name = &view.definition.name;
        let reply = handle.read_results(handle.draw_machine(), None, Some(epoch), async |reader| {
            let reader = reader.select_view(name, epoch);
            let members = reader.list_members(member, None, usize::MAX).await?;
            let groups = reader.list_groups(None, usize::MAX).await?.groups;
            Ok((groups, members.map(|page| page.members)))
        });
        let reply: Result<(Vec<GroupRow>, Option<Vec<AccountId>>), _> = reply.await;
        match reply {
            _ if epoch < handle.world().checker.get_oldest_epoch() => {}
            Ok(actual) => {
                let members =
                    (view.memberships.get(&member)).map(|&group| view.list_members(group));
                compare_values(name, epoch, &actual, &(view.groups.clone(), members))?;
            }
            Err(QueryError::Unavailable(_) | QueryError::Overloaded) => {}
            Err(QueryError::EpochNotRetained { .. })
                if handle.world().checker.announced_epoch >= Some(epoch + 300) => {}
            Err(error) => {
                let message = format!("a query of {name} at epoch {epoch} failed: {error}");
                return Err(Violation::WrongResult(message));
            }
        }
    }
}
