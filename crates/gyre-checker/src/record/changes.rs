//! A consumer of the change feed, and the copy of the results that it keeps.

use std::collections::HashMap;
use std::num::Wrapping;
use std::sync::Arc;

use gyre_model::api::{Change, ExportLine};
use gyre_model::{AccountId, Epoch, mix, weight};
use reqwest::Method;
use tokio::time::sleep;

use super::{RETRY_DELAY, Recorder, parse_json, send_request};
use crate::history::{Answer, Failure, Operation, Query, Reply, Rows};

/// The community and the rank of each account at one epoch.
#[derive(Default)]
pub(super) struct Mirror(HashMap<AccountId, (AccountId, u64)>);

impl Mirror {
    /// Loads the export of `epoch` from `node`.
    pub async fn read_export(recorder: &Recorder, node: usize, epoch: Epoch) -> Reply<Self> {
        let path = format!("/v1/epochs/{epoch}/export");
        let body = send_request(recorder.cluster.build_request(Method::GET, node, &path)).await?;
        let mut mirror = Self::default();
        for line in body.lines() {
            if let ExportLine::Account {
                account,
                community,
                rank_units,
                ..
            } = parse_json(line)?
            {
                mirror.0.insert(account, (community, rank_units));
            }
        }
        Ok(mirror)
    }

    fn apply_changes(&mut self, changes: Vec<Change>) {
        let renames: HashMap<_, _> = (changes.iter())
            .map_while(|change| match *change {
                Change::Rename {
                    previous_community,
                    community,
                } => Some((previous_community, community)),
                _ => None,
            })
            .collect();
        for (community, _) in self.0.values_mut() {
            *community = *renames.get(community).unwrap_or(community);
        }
        for change in changes {
            match change {
                Change::Reset => self.0.clear(),
                Change::Added { account } => _ = self.get_row(account),
                Change::Membership {
                    account, community, ..
                } => self.get_row(account).0 = community,
                Change::Rank {
                    account,
                    previous_rank_units,
                    rank_units,
                } => {
                    // Adding the difference makes the digest cover `previous_rank_units` too.
                    let units = &mut self.get_row(account).1;
                    *units = units.wrapping_add(rank_units.wrapping_sub(previous_rank_units));
                }
                _ => {}
            }
        }
    }

    fn get_row(&mut self, account: AccountId) -> &mut (AccountId, u64) {
        self.0.entry(account).or_insert((account, 0))
    }

    /// Returns the digests that the summary of `epoch` must have.
    pub fn compute_digests(&self, epoch: Epoch) -> Answer {
        let mut sums_by_community: HashMap<_, (usize, Wrapping<u64>)> = HashMap::new();
        let mut rank = Wrapping(0);
        for (&account, &(community, rank_units)) in &self.0 {
            rank += mix(account).wrapping_mul(rank_units);
            let (member_count, sum) = sums_by_community.entry(community).or_default();
            *member_count += 1;
            *sum += mix(account);
        }
        // The only member of a community has no edges, so the digest omits it.
        let communities: Wrapping<u64> = (sums_by_community.into_iter())
            .filter(|(_, (member_count, _))| *member_count > 1)
            .map(|(community, (_, sum))| sum * Wrapping(weight(community)))
            .sum();
        let rows = Rows::Digests {
            communities: communities.0,
            rank: rank.0,
        };
        Answer { epoch, rows }
    }
}

/// Applies the changes of every epoch to an export, and starts again if pruning overtakes it.
pub(super) async fn follow_changes(recorder: Arc<Recorder>) {
    loop {
        let epoch = *recorder.complete_epoch.borrow();
        match Mirror::read_export(&recorder, recorder.cluster.choose_node(), epoch).await {
            Ok(mirror) => update_until_pruned(&recorder, mirror, epoch + 1).await,
            Err(_) => sleep(RETRY_DELAY).await,
        }
    }
}

/// Reads the changes of `epoch` and of each later one from a random node.
async fn update_until_pruned(recorder: &Recorder, mut mirror: Mirror, mut epoch: Epoch) {
    loop {
        let (node, invoked_at) = (recorder.cluster.choose_node(), recorder.get_time());
        let reply = read_changes(recorder, node, epoch).await.map(|changes| {
            mirror.apply_changes(changes);
            mirror.compute_digests(epoch)
        });
        let failure_status = reply.as_ref().err().map(|failure| failure.status);
        let operation = Operation::Query {
            epoch: Some(epoch),
            query: Query::Changes,
            reply,
        };
        recorder.add_record(node, invoked_at, operation);
        match failure_status {
            None => epoch += 1,
            Some(Some(410)) => return,
            Some(_) => sleep(RETRY_DELAY).await,
        }
    }
}

async fn read_changes(recorder: &Recorder, node: usize, epoch: Epoch) -> Reply<Vec<Change>> {
    let path = format!("/v1/epochs/{epoch}/changes?min_rank_change=1&wait_ms=1000");
    let body = send_request(recorder.cluster.build_request(Method::GET, node, &path)).await?;
    let rows = body.strip_suffix("{\"end\":true}\n").ok_or(Failure {
        status: Some(200),
        code: "the last line is missing".into(),
    })?;
    rows.lines().map(parse_json).collect()
}
