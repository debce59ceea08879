//! Queries whose replies are lists: communities, members, neighbors, seeds and exports.

use gyre_model::api::{Complete, RankRequest};
use gyre_model::{AccountId, Epoch};
use reqwest::Method;
use serde::Deserialize;

use super::changes::Mirror;
use super::{Recorder, parse_json, send_request};
use crate::history::{Answer, OWN_ACCOUNTS, Operation, Query, Reply, Rows};

/// Small enough that the lists of the recorder's accounts have several pages.
const PAGE_LENGTH: usize = 3;

#[derive(Deserialize)]
struct Id(#[serde(with = "gyre_model::text_format::id")] AccountId);

#[derive(Deserialize)]
struct Page {
    epoch: Epoch,
    #[serde(alias = "followers", alias = "following", alias = "seeds")]
    members: Vec<Id>,
    next_after: Option<String>,
}

#[derive(Deserialize)]
struct CommunityReply {
    epoch: Epoch,
    #[serde(flatten)]
    row: gyre_model::CommunityRow,
}

/// Records the answer of `node` to `query` at `epoch`, or at `latest`.
pub(super) async fn run_query(
    recorder: &Recorder,
    node: usize,
    epoch: Option<Epoch>,
    query: Query,
) -> Reply<()> {
    let invoked_at = recorder.get_time();
    let list_accounts = |suffix: String| read_pages(recorder, node, epoch, suffix);
    let reply = match query {
        Query::Community(member) => {
            let path = format!("{}/communities/{member}", format_epoch_path(epoch));
            let reply = recorder.get_json(node, &path).await;
            reply.map(|CommunityReply { epoch, row }| Answer {
                epoch,
                rows: Rows::Community(row),
            })
        }
        Query::Members(id) => list_accounts(format!("communities/{id}/members")).await,
        Query::Followers(id) => list_accounts(format!("accounts/{id}/followers")).await,
        Query::Following(id) => list_accounts(format!("accounts/{id}/following")).await,
        Query::Seeds => list_accounts("seeds".into()).await,
        Query::Export => {
            let epoch = epoch.expect("an export needs an epoch");
            let mirror = Mirror::read_export(recorder, node, epoch).await;
            mirror.map(|mirror| mirror.compute_digests(epoch))
        }
        Query::View(index) => {
            let epoch = epoch.expect("a view is read at an epoch that has it");
            super::views::read_view(recorder, node, epoch, index).await
        }
        Query::Rank(seed) => {
            let path = format!("{}/rank", format_epoch_path(epoch));
            let body = serde_json::to_string(&RankRequest::new(vec![seed]))
                .expect("a request is serializable");
            let request = recorder.cluster.build_request(Method::POST, node, &path);
            let reply = (send_request(request.body(body)).await).and_then(|body| parse_json(&body));
            reply.map(|Complete { epoch, value, .. }| Answer {
                epoch,
                rows: Rows::Rank(value),
            })
        }
        Query::Path(from, to) => {
            let path = format!("{}/path?from={from}&to={to}", format_epoch_path(epoch));
            let reply = recorder.get_json(node, &path).await;
            reply.map(|Complete { epoch, value, .. }| Answer {
                epoch,
                rows: Rows::Path(value),
            })
        }
        Query::Changes => unreachable!("only `follow_changes` has the previous epoch's rows"),
    };
    let outcome = reply.as_ref().map(drop).map_err(Clone::clone);
    let operation = Operation::Query {
        epoch,
        query,
        reply,
    };
    recorder.add_record(node, invoked_at, operation);
    outcome
}

pub(super) fn format_epoch_path(epoch: Option<Epoch>) -> String {
    epoch.map_or("/v1/epochs/latest".into(), |epoch| {
        format!("/v1/epochs/{epoch}")
    })
}

/// Reads the first page from `node`, and each further page from a random node.
async fn read_pages(
    recorder: &Recorder,
    node: usize,
    epoch: Option<Epoch>,
    suffix: String,
) -> Reply<Answer> {
    let parameters = match suffix.as_str() {
        "seeds" => String::new(),
        _ => format!("?limit={PAGE_LENGTH}"),
    };
    let format_path = |epoch| format!("{}/{suffix}{parameters}", format_epoch_path(epoch));
    let mut page: Page = recorder.get_json(node, &format_path(epoch)).await?;
    while let Some(after) = page.next_after {
        let path = format!("{}&after={after}", format_path(Some(page.epoch)));
        let node = recorder.cluster.choose_node();
        let next_page: Page = recorder.get_json(node, &path).await?;
        page.members.extend(next_page.members);
        page.next_after = next_page.next_after;
    }
    let mut accounts: Vec<_> = page.members.iter().map(|id| id.0).collect();
    // Only the list of seeds may contain the accounts of other clients.
    accounts.retain(|account| suffix != "seeds" || OWN_ACCOUNTS.contains(account));
    accounts.sort_unstable();
    Ok(Answer {
        epoch: page.epoch,
        rows: Rows::Accounts(accounts),
    })
}
