//! Queries whose replies are lists: communities, members, neighbors, seeds and exports.

use std::collections::HashMap;
use std::num::Wrapping;

use gyre_model::{AccountId, Epoch, mix, weight};
use reqwest::Method;
use serde::Deserialize;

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

#[derive(Deserialize)]
#[serde(untagged)]
enum ExportLine {
    Account {
        account: Id,
        community: Id,
        rank_units: u64,
    },
    Other {},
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
            read_export(recorder, node, epoch.expect("an export needs an epoch")).await
        }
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

/// Reduces the export of `epoch` to the digests that its summary must have.
async fn read_export(recorder: &Recorder, node: usize, epoch: Epoch) -> Reply<Answer> {
    let path = format!("/v1/epochs/{epoch}/export");
    let body = send_request(recorder.cluster.build_request(Method::GET, node, &path)).await?;
    let mut members_by_community: HashMap<_, Vec<_>> = HashMap::new();
    let (mut communities, mut rank) = (Wrapping(0), Wrapping(0));
    for line in body.lines() {
        if let ExportLine::Account {
            account: Id(account),
            community: Id(community),
            rank_units,
        } = parse_json(line)?
        {
            rank += mix(account).wrapping_mul(rank_units);
            let members = members_by_community.entry(community).or_default();
            members.push(account);
        }
    }
    // The only member of a community has no edges, so the digest omits it.
    members_by_community.retain(|_, members| members.len() > 1);
    for (community, members) in members_by_community {
        for member in members {
            communities += mix(member).wrapping_mul(weight(community));
        }
    }
    let rows = Rows::Digests {
        communities: communities.0,
        rank: rank.0,
    };
    Ok(Answer { epoch, rows })
}
