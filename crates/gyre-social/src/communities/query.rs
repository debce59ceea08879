//! Queries about communities: the requests, each worker's answers and the readers that combine them.

use std::ops::RangeInclusive;

use gyre_dataflow::codec::{decode, encode};
use gyre_dataflow::{Epoch, QueryClass, QueryError, QueryHandler, QueryTransport};
use gyre_model::AccountId;
use gyre_model::api::{
    CommunityPage, CommunitySize, MemberPage, Provisional, ProvisionalAccountValue,
    ProvisionalResult,
};
use serde::{Deserialize, Serialize};

use super::CommunityIndex;
use super::pages::{Page, query_page};
use crate::remote::{MAX_LOOKUP_COUNT, classify_lookups, query_keys, query_worker};

#[derive(Serialize, Deserialize)]
enum Request {
    /// Returns the community of each local account, and its size if this worker knows it.
    GetCommunities(Vec<AccountId>),
    /// Returns the size of each community, whose name must be a local account.
    GetSizes(Vec<AccountId>),
    ListMembers {
        community: AccountId,
        page: Page,
    },
    ListCommunities {
        sizes: RangeInclusive<u64>,
        page: Page,
    },
    EstimateTopCommunities,
    EstimateCommunity(AccountId),
}

/// The community of an account, as the account's worker knows it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LocalCommunity {
    /// The community's name.
    pub name: AccountId,
    /// `None` if only the worker of `name` knows the size.
    size: Option<u64>,
}

impl CommunityIndex {
    /// Returns the community of the local `account` at `epoch`.
    pub fn find_community(&self, account: AccountId, epoch: Epoch) -> LocalCommunity {
        let state = self.state.borrow();
        let name = state.get_community(account, epoch);
        let size = state.get_size(name, epoch);
        LocalCommunity { name, size }
    }
}

impl QueryHandler for CommunityIndex {
    fn classify_request(&self, _: Epoch, request: &[u8]) -> QueryClass {
        match decode(request) {
            Ok(Request::GetCommunities(ids) | Request::GetSizes(ids)) => {
                classify_lookups(ids.len())
            }
            _ => QueryClass::Page,
        }
    }

    fn answer(&mut self, epoch: Option<Epoch>, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        let request = decode(request)
            .map_err(|error| QueryError::Invalid(format!("malformed community query: {error}")))?;
        let (state, progress) = (self.state.borrow(), self.progress.borrow());
        Ok(match (request, epoch) {
            (Request::GetCommunities(accounts), Some(epoch)) => {
                let locate = |account| self.find_community(account, epoch);
                let accounts = accounts.into_iter().take(MAX_LOOKUP_COUNT);
                encode(&accounts.map(locate).collect::<Vec<_>>())
            }
            (Request::GetSizes(names), Some(epoch)) => {
                let sizes = names.iter().filter_map(|&name| state.get_size(name, epoch));
                encode(&sizes.take(MAX_LOOKUP_COUNT).collect::<Vec<_>>())
            }
            (Request::ListMembers { community, page }, Some(epoch)) => {
                encode(&state.list_members(community, epoch, page))
            }
            (Request::ListCommunities { sizes, page }, Some(epoch)) => {
                encode(&state.list_communities(&sizes, epoch, page))
            }
            (Request::EstimateTopCommunities, None) => {
                encode(&progress.estimate_top_communities(&state, self.top_k))
            }
            (Request::EstimateCommunity(account), None) => {
                encode(&progress.estimate_community(&state, account))
            }
            _ => {
                let message = format!("the community query is not valid for epoch {epoch:?}");
                return Err(QueryError::Invalid(message));
            }
        })
    }
}

/// Returns the community of each of `accounts` at `epoch`, in the same order.
pub async fn get_communities(
    transport: &impl QueryTransport,
    epoch: Epoch,
    accounts: &[AccountId],
) -> Result<Vec<CommunitySize>, QueryError> {
    let partitioner = transport.partitioner();
    let get_worker = |account| partitioner.worker_for(account);
    let request = Request::GetCommunities;
    let communities = query_keys(transport, epoch, accounts, get_worker, request).await?;
    add_sizes(transport, epoch, communities).await
}

/// Returns each of `communities` with its size. Only a small community costs a request.
pub async fn add_sizes(
    transport: &impl QueryTransport,
    epoch: Epoch,
    communities: Vec<LocalCommunity>,
) -> Result<Vec<CommunitySize>, QueryError> {
    let partitioner = transport.partitioner();
    let get_worker = |name| partitioner.worker_for(name);
    let remote_names: Vec<AccountId> = (communities.iter())
        .filter_map(|community| community.size.is_none().then_some(community.name))
        .collect();
    let remote_sizes: Vec<u64> = query_keys(
        transport,
        epoch,
        &remote_names,
        get_worker,
        Request::GetSizes,
    )
    .await?;
    let mut remote_sizes = remote_sizes.into_iter();
    let add_size = |LocalCommunity { name, size }| {
        let size = size.or_else(|| remote_sizes.next());
        CommunitySize {
            community: name,
            size: size.expect("query_keys returns one answer per key"),
        }
    };
    Ok(communities.into_iter().map(add_size).collect())
}

/// Returns the first `limit` members after `after` of the community of `member` at `epoch`.
pub async fn list_members(
    transport: &impl QueryTransport,
    epoch: Epoch,
    member: AccountId,
    after: Option<AccountId>,
    limit: usize,
) -> Result<MemberPage, QueryError> {
    let CommunitySize { community, size } = get_communities(transport, epoch, &[member]).await?[0];
    let (members, next_after) = if size == 1 {
        (
            Vec::from_iter((after < Some(member)).then_some(member)),
            None,
        )
    } else {
        let build_request = |page| Request::ListMembers { community, page };
        query_page(transport, epoch, (after, limit), build_request, |&member| {
            member
        })
        .await?
    };
    Ok(MemberPage {
        community,
        size,
        members,
        next_after,
    })
}

/// Returns the first `limit` communities after `after` whose size at `epoch` is in `sizes`.
pub async fn list_communities(
    transport: &impl QueryTransport,
    epoch: Epoch,
    sizes: RangeInclusive<u64>,
    after: Option<AccountId>,
    limit: usize,
) -> Result<CommunityPage, QueryError> {
    let build_request = |page| Request::ListCommunities {
        sizes: sizes.clone(),
        page,
    };
    let get_name = |item: &CommunitySize| item.community;
    let (communities, next_after) =
        query_page(transport, epoch, (after, limit), build_request, get_name).await?;
    Ok(CommunityPage {
        communities,
        next_after,
    })
}

/// Returns the estimated largest communities of each epoch in flight that changed an edge.
pub async fn get_provisional(
    transport: &impl QueryTransport,
) -> Result<Vec<Provisional<ProvisionalResult>>, QueryError> {
    let estimates: Vec<(Epoch, u32, _)> =
        query_worker(transport, 0, None, &Request::EstimateTopCommunities).await?;
    let label = |(epoch, iteration, top_communities)| {
        Provisional::new(
            epoch,
            iteration,
            ProvisionalResult::Communities { top_communities },
        )
    };
    Ok(estimates.into_iter().map(label).collect())
}

/// Returns the estimated community of `account` in each epoch in flight that changed an edge.
pub async fn get_provisional_account(
    transport: &impl QueryTransport,
    account: AccountId,
) -> Result<Vec<Provisional<ProvisionalAccountValue>>, QueryError> {
    let worker = transport.partitioner().worker_for(account);
    let estimates: Vec<(Epoch, u32, _)> = query_worker(
        transport,
        worker,
        None,
        &Request::EstimateCommunity(account),
    )
    .await?;
    let label = |(epoch, iteration, community)| {
        Provisional::new(
            epoch,
            iteration,
            ProvisionalAccountValue::Communities { community },
        )
    };
    Ok(estimates.into_iter().map(label).collect())
}
