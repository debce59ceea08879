//! Rank from the seeds of one request, by pushing mass along the edges.
//!
//! Without dither, an account passes nothing on unless its damped mass is at least its degree. So only
//! such lists are read, each of them once, and the work is bounded by the units instead of the graph.

use std::cmp::Ordering;
use std::ops::Range;

use gyre_dataflow::{QueryError, QueryTransport};
use gyre_model::AccountId;
use gyre_model::api::{RankOrder, RankReply, RankRequest, RankedAccount};
use hashbrown::HashMap;

use super::client::STEPS_PER_POLL;
use super::{ListRead, ListSelection, Traversal, TraversalError};
use crate::graph::Vertex;

/// The memory of an [`Account`] with its entries in the hash table and in a frontier.
const BYTES_PER_ACCOUNT: usize = 80;

const UNKNOWN_DEGREE: (u32, u32) = (0, u32::MAX);

/// An account with an edge and a rank.
struct Account {
    vertex: Vertex,
    rank_units: u64,
    /// The mass of the next iteration.
    mass: u64,
    /// The least and the greatest degree that it may have.
    degree_bounds: (u32, u32),
    /// Its range of [`RankState::neighbors`], which is empty until its list is read.
    list: Range<u32>,
}

/// The id and the position of an account that can be in the reply.
type Candidate = (AccountId, u32);

#[derive(Default)]
struct RankState {
    accounts: Vec<Account>,
    positions: HashMap<Vertex, u32>,
    /// The positions of the accounts that have a mass.
    frontier: Vec<u32>,
    neighbors: Vec<Vertex>,
}

/// `rank_units` divided by a degree, or by 1.
#[derive(Clone, Copy)]
struct Score {
    rank_units: u64,
    divisor: u64,
}

impl Score {
    fn new(order: RankOrder, rank_units: u64, degree: u64) -> Self {
        let divisor = match order {
            RankOrder::RankUnitsPerDegree => degree.max(1),
            RankOrder::RankUnits => 1,
        };
        Self {
            rank_units,
            divisor,
        }
    }

    fn compare(self, other: Self) -> Ordering {
        let multiply =
            |left: Self, right: Self| u128::from(left.rank_units) * u128::from(right.divisor);
        multiply(self, other).cmp(&multiply(other, self))
    }
}

pub(crate) async fn compute_rank(
    traversal: &Traversal<'_, impl QueryTransport>,
    request: &RankRequest,
    damping_percent: u64,
) -> Result<RankReply, TraversalError> {
    request.validate().map_err(QueryError::Invalid)?;
    let mut seeds = request.seeds.clone();
    seeds.sort_unstable();
    seeds.dedup();
    let (mut state, mut rows) = (RankState::default(), Vec::new());
    for (&account, vertex) in seeds.iter().zip(traversal.find_vertices(&seeds).await?) {
        let rank_units = request.units_per_seed;
        match vertex {
            Some(vertex) => state.add_mass(vertex, rank_units),
            None => rows.push(RankedAccount {
                account,
                rank_units,
                degree: 0,
            }),
        }
    }
    for _ in 0..request.iterations {
        state
            .run_iteration(traversal, request, damping_percent)
            .await?;
    }
    rows.extend(state.list_candidates(traversal, request).await?);

    keep_first_rows(request, &mut rows);
    rows.sort_unstable_by(|left, right| compare_rows(request, left, right));
    Ok(RankReply { accounts: rows })
}

fn compare_rows(request: &RankRequest, left: &RankedAccount, right: &RankedAccount) -> Ordering {
    let get_score = |row: &RankedAccount| Score::new(request.order_by, row.rank_units, row.degree);
    (get_score(right).compare(get_score(left))).then(left.account.cmp(&right.account))
}

/// Keeps the first `request.limit` of `rows`. If there are as many, the last of them is at the end.
fn keep_first_rows(request: &RankRequest, rows: &mut Vec<RankedAccount>) {
    let limit = request.limit as usize;
    if rows.len() >= limit {
        rows.select_nth_unstable_by(limit - 1, |left, right| compare_rows(request, left, right));
        rows.truncate(limit);
    }
}

impl RankState {
    #[inline]
    fn add_mass(&mut self, vertex: Vertex, mass: u64) {
        let position = *self.positions.entry(vertex).or_insert_with(|| {
            self.accounts.push(Account {
                vertex,
                rank_units: 0,
                mass: 0,
                degree_bounds: UNKNOWN_DEGREE,
                list: 0..0,
            });
            self.accounts.len() as u32 - 1
        });
        let account = &mut self.accounts[position as usize];
        if account.mass == 0 {
            self.frontier.push(position);
        }
        account.mass += mass;
        account.rank_units += mass;
    }

    /// Narrows the degree bounds of `selections`, and stores their lists if the worker returns them.
    async fn read_accounts(
        &mut self,
        traversal: &Traversal<'_, impl QueryTransport>,
        request: &RankRequest,
        selections: Vec<ListSelection>,
    ) -> Result<(), TraversalError> {
        let lists =
            (traversal.read_lists(ListRead::Neighbors(request.direction), selections)).await?;
        for (vertex, degrees, neighbors) in lists.iterate_lists() {
            let account = &mut self.accounts[self.positions[&vertex] as usize];
            let (start, length) = (self.neighbors.len() as u32, neighbors.len() as u32);
            account.list = start..start + length;
            account.degree_bounds = match length {
                0 => degrees.get_bounds(request.direction),
                _ => (length, length),
            };
            self.neighbors.extend_from_slice(neighbors);
            traversal.yield_periodically(1).await;
        }
        Ok(())
    }

    async fn run_iteration(
        &mut self,
        traversal: &Traversal<'_, impl QueryTransport>,
        request: &RankRequest,
        damping_percent: u64,
    ) -> Result<(), TraversalError> {
        let (mut sources, mut selections, mut revisited_count) = (Vec::new(), Vec::new(), 0);
        for position in std::mem::take(&mut self.frontier) {
            let account = &mut self.accounts[position as usize];
            let damped_mass = std::mem::take(&mut account.mass) * damping_percent / 100;
            let (min_degree, max_degree) = account.degree_bounds;
            if max_degree > 0 && damped_mass >= min_degree.max(1).into() {
                sources.push((position, damped_mass));
                revisited_count += account.list.len();
                if account.list.is_empty() {
                    selections.push((account.vertex, damped_mass.try_into().unwrap_or(u32::MAX)));
                }
            }
        }
        traversal.count_edges(revisited_count)?;
        self.read_accounts(traversal, request, selections).await?;

        for (position, damped_mass) in sources {
            let list = self.accounts[position as usize].list.clone();
            let Some(share @ 1..) = damped_mass.checked_div(list.len() as u64) else {
                continue;
            };
            for start in list.clone().step_by(STEPS_PER_POLL) {
                let previous_count = self.accounts.len();
                let offsets =
                    start as usize..(list.end as usize).min(start as usize + STEPS_PER_POLL);
                for offset in offsets.clone() {
                    self.add_mass(self.neighbors[offset], share);
                }
                self.reserve_accounts(traversal, previous_count)?;
                traversal.yield_periodically(offsets.len()).await;
            }
        }
        Ok(())
    }

    /// Checks the limits for the accounts after the first `previous_count`.
    fn reserve_accounts(
        &self,
        traversal: &Traversal<'_, impl QueryTransport>,
        previous_count: usize,
    ) -> Result<(), TraversalError> {
        const BLOCK_LENGTH: usize = 1024;
        let max_count = traversal.limits.max_ranked_count;
        if self.accounts.len() > max_count {
            let message = format!("the query would rank more than {max_count} accounts");
            return Err(TraversalError::WorkLimitExceeded(message));
        }
        match self.accounts.len() / BLOCK_LENGTH - previous_count / BLOCK_LENGTH {
            0 => Ok(()),
            block_count => {
                Ok(traversal.reserve_bytes(block_count * BLOCK_LENGTH * BYTES_PER_ACCOUNT)?)
            }
        }
    }

    /// Drops the accounts that `request.limit` others precede, whichever degrees they have.
    fn drop_outranked_accounts(&mut self, request: &RankRequest) {
        let get_score = |account: &Account, degree: u32| {
            Score::new(request.order_by, account.rank_units, degree.into())
        };
        let get_min_score = |account: &Account| get_score(account, account.degree_bounds.1);
        if self.accounts.len() as u64 > request.limit {
            let (_, last_account, _) = (self.accounts)
                .select_nth_unstable_by(request.limit as usize - 1, |left, right| {
                    get_min_score(right).compare(get_min_score(left))
                });
            let min_score = get_min_score(last_account);
            (self.accounts).retain(|account| {
                get_score(account, account.degree_bounds.0)
                    .compare(min_score)
                    .is_ge()
            });
        }
        self.positions = (self.accounts.iter().map(|account| account.vertex).zip(0..)).collect();
    }

    /// Returns the first `request.limit` rows, in any order.
    ///
    /// An exact degree can cost as much as its list, so the candidates get theirs in the order of their
    /// best possible rows, until no other can be among the first.
    async fn list_candidates(
        mut self,
        traversal: &Traversal<'_, impl QueryTransport>,
        request: &RankRequest,
    ) -> Result<Vec<RankedAccount>, TraversalError> {
        self.drop_outranked_accounts(request);
        let unread_accounts =
            (self.accounts.iter()).filter(|account| account.degree_bounds == UNKNOWN_DEGREE);
        let selections = unread_accounts.map(|account| (account.vertex, 0)).collect();
        self.read_accounts(traversal, request, selections).await?;
        self.drop_outranked_accounts(request);

        let vertices = Vec::from_iter(self.accounts.iter().map(|account| account.vertex));
        let mut candidates =
            Vec::from_iter(traversal.get_ids(&vertices).await?.into_iter().zip(0..));
        let (mut rows, mut batch_length) = (Vec::new(), request.limit as usize);
        while !candidates.is_empty() {
            if candidates.len() > batch_length {
                candidates.select_nth_unstable_by(batch_length, |&left, &right| {
                    compare_rows(request, &self.get_best_row(left), &self.get_best_row(right))
                });
            }
            let batch = Vec::from_iter(candidates.drain(..batch_length.min(candidates.len())));
            self.resolve_degrees(traversal, &batch).await?;
            rows.extend(batch.into_iter().map(|it| self.get_best_row(it)));
            keep_first_rows(request, &mut rows);
            let last_row = rows.last().expect("the batch is not empty");
            candidates
                .retain(|&it| compare_rows(request, &self.get_best_row(it), last_row).is_lt());
            batch_length *= 2;
        }
        Ok(rows)
    }

    /// Returns the row of `candidate` with the least degree that it may have.
    fn get_best_row(&self, (id, position): Candidate) -> RankedAccount {
        let account = &self.accounts[position as usize];
        RankedAccount {
            account: id,
            rank_units: account.rank_units,
            degree: account.degree_bounds.0.into(),
        }
    }

    /// Makes the degree bounds of `candidates` equal, by counting their mutual follows.
    async fn resolve_degrees(
        &mut self,
        traversal: &Traversal<'_, impl QueryTransport>,
        candidates: &[Candidate],
    ) -> Result<(), TraversalError> {
        let (mut selections, mut edge_count) = (Vec::new(), 0);
        for &(_, position) in candidates {
            let account = &self.accounts[position as usize];
            let (min_degree, max_degree) = account.degree_bounds;
            if min_degree < max_degree {
                selections.push((account.vertex, 0));
                edge_count += (max_degree - min_degree) as usize;
            }
        }
        traversal.count_edges(edge_count)?;
        let mutual_counts = traversal
            .read_lists(ListRead::MutualCount, selections)
            .await?;
        for (vertex, _, mutual_count) in mutual_counts.iterate_rows() {
            let bounds = &mut self.accounts[self.positions[&vertex] as usize].degree_bounds;
            let degree = bounds.1 - mutual_count;
            *bounds = (degree, degree);
        }
        Ok(())
    }
}
