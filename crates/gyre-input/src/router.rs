//! Delivers requests to the leaders of their partitions, across failures and leader changes.
//!
//! A request is sent once per *route*, that is, per discovery of the leader. A connection loses
//! messages only together with a disconnect notice, and a leader that steps down says so, so
//! nothing is resent on a timer: a slow leader is not burdened with copies of large batches. When
//! a leader is silent, the router asks the replicas whether a newer one exists. On a new route all
//! pending requests are resent in their original order.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_log::partition::{Outcome, PartitionRequest, PartitionResponse, RequestOrigin};
use gyre_protocol::control::ClusterView;
use gyre_protocol::input::{Attempt, LogError, PeerBody, PeerQueue};
use gyre_protocol::{Instant, NodeId};

/// The first delay between two searches for a leader. It doubles up to the maximum.
const MIN_LOCATE_INTERVAL: Duration = Duration::from_millis(10);
const MAX_LOCATE_INTERVAL: Duration = Duration::from_millis(80);
/// The silence of a remote leader after which the router looks for a successor.
const LEADER_SILENCE: Duration = Duration::from_millis(300);
/// A search can open three connections, and a seal needs the leader of every partition. After a burst
/// of this many, searches therefore start only once per [`SEARCH_INTERVAL`].
const MAX_SEARCH_BURST: u32 = 32;
const SEARCH_INTERVAL: Duration = Duration::from_millis(6);

pub(super) type PartitionResult = Result<PartitionResponse, LogError>;

/// `Owner` tells the caller what a result belongs to.
pub(super) struct PartitionRouter<Owner> {
    node: NodeId,
    session: u64,
    next_request_number: u64,
    next_route_id: u64,
    /// When the searches so far would have ended at one per [`SEARCH_INTERVAL`].
    searches_end_at: Instant,
    /// The last known leader of each partition.
    routes: BTreeMap<usize, Route>,
    /// The partitions with pending requests.
    queues: BTreeMap<usize, Queue<Owner>>,
}

#[derive(Clone, Copy)]
struct Route {
    id: u64,
    leader: NodeId,
    /// It never decreases, so the answer to the latest attempt settles the earlier ones.
    term: u64,
    is_valid: bool,
}

struct Queue<Owner> {
    requests: BTreeMap<u64, PendingRequest<Owner>>,
    locate_at: Instant,
    locate_interval: Duration,
}

struct PendingRequest<Owner> {
    owner: Owner,
    request: PartitionRequest,
    deadline: Instant,
    send_count: u32,
}

impl<Owner> PartitionRouter<Owner> {
    /// `session` must differ for each run of the process.
    pub fn new(node: NodeId, session: u64) -> Self {
        Self {
            node,
            session,
            next_request_number: 0,
            next_route_id: session >> 24,
            searches_end_at: Instant::ZERO,
            routes: BTreeMap::new(),
            queues: BTreeMap::new(),
        }
    }

    /// Starts delivering `request`. Its result comes from [`Self::handle_outcome`], or from
    /// [`Self::expire_requests`] after `deadline`.
    pub fn submit(
        &mut self,
        now: Instant,
        deadline: Instant,
        owner: Owner,
        (partition, request): (usize, PartitionRequest),
        peers: &mut PeerQueue,
    ) {
        let has_route = self.find_route(partition).is_some();
        let queue = self.queues.entry(partition).or_insert_with(|| Queue {
            requests: BTreeMap::new(),
            locate_at: if has_route { now + LEADER_SILENCE } else { now },
            locate_interval: MIN_LOCATE_INTERVAL,
        });
        let number = self.next_request_number;
        self.next_request_number += 1;
        let pending = PendingRequest {
            owner,
            request,
            deadline,
            send_count: 0,
        };
        queue.requests.insert(number, pending);
        self.send_requests(partition, number, peers);
    }

    fn find_route(&self, partition: usize) -> Option<Route> {
        self.routes
            .get(&partition)
            .copied()
            .filter(|route| route.is_valid)
    }

    /// Sends the pending requests of `partition` from `first_number` on, if its leader is known.
    fn send_requests(&mut self, partition: usize, first_number: u64, peers: &mut PeerQueue) {
        let (Some(route), Some(queue)) =
            (self.find_route(partition), self.queues.get_mut(&partition))
        else {
            return;
        };
        let first_pending_number = queue.requests.keys().next().copied().unwrap_or(0);
        for (&number, pending) in queue.requests.range_mut(first_number..) {
            pending.send_count += 1;
            let body = PeerBody::Request {
                attempt: Attempt {
                    partition,
                    request_number: number,
                    route_id: route.id,
                },
                term: route.term,
                origin: RequestOrigin {
                    node: self.node.0,
                    session: self.session,
                    number,
                    first_pending_number,
                },
                request: pending.request.clone(),
            };
            peers.push((route.leader, body));
        }
    }

    /// Records that `leader` serves `partition` in `term`.
    pub fn handle_leader(
        &mut self,
        now: Instant,
        partition: usize,
        leader: NodeId,
        term: u64,
        peers: &mut PeerQueue,
    ) {
        let old_route = self.routes.get(&partition);
        if old_route.is_some_and(|old| term < old.term || (term == old.term && old.is_valid)) {
            return;
        }
        let route = Route {
            id: self.next_route_id,
            leader,
            term,
            is_valid: true,
        };
        self.next_route_id += 1;
        self.routes.insert(partition, route);
        if let Some(queue) = self.queues.get_mut(&partition) {
            queue.locate_at = now + LEADER_SILENCE;
        }
        self.send_requests(partition, 0, peers);
    }

    /// Returns the finished request, if `outcome` finishes one.
    pub fn handle_outcome(
        &mut self,
        now: Instant,
        attempt: Attempt,
        outcome: Outcome,
    ) -> Option<(Owner, PartitionResult)> {
        let partition = attempt.partition;
        let is_current = self.routes.get(&partition)?.id == attempt.route_id;
        match outcome {
            // A refusal of an earlier attempt says nothing about the current one.
            Outcome::Answered(result) if is_current => {
                let queue = self.queues.get_mut(&partition)?;
                let pending = queue.requests.remove(&attempt.request_number)?;
                if self.routes[&partition].is_valid {
                    queue.locate_at = now + LEADER_SILENCE;
                    queue.locate_interval = MIN_LOCATE_INTERVAL;
                }
                if queue.requests.is_empty() {
                    self.queues.remove(&partition);
                }
                // A deletion may have removed the evidence of an earlier attempt.
                let result = match result {
                    Err(
                        error @ (LogError::FenceRequired(_)
                        | LogError::GenerationRequired { .. }
                        | LogError::GenerationMismatch { .. }
                        | LogError::ProducerExpired { .. }),
                    ) if pending.send_count > 1 => Err(LogError::OutcomeUnknown(format!(
                        "an earlier attempt on log partition {partition} may have taken effect: {error}"
                    ))),
                    result => result,
                };
                Some((pending.owner, result))
            }
            Outcome::NotLeader if is_current => {
                self.invalidate_route(now, partition);
                None
            }
            _ => None,
        }
    }

    pub fn handle_disconnect(&mut self, now: Instant, node: NodeId) {
        let routes = self.routes.iter().filter(|(_, route)| route.leader == node);
        for partition in routes.map(|(&partition, _)| partition).collect::<Vec<_>>() {
            self.invalidate_route(now, partition);
        }
    }

    fn invalidate_route(&mut self, now: Instant, partition: usize) {
        if let Some(route) = self.routes.get_mut(&partition)
            && std::mem::take(&mut route.is_valid)
            && let Some(queue) = self.queues.get_mut(&partition)
        {
            queue.locate_at = now + queue.locate_interval;
        }
    }

    /// Searches for the leaders that are unknown or silent.
    pub fn locate_leaders(&mut self, now: Instant, view: &ClusterView, peers: &mut PeerQueue) {
        let burst_end = now + SEARCH_INTERVAL * MAX_SEARCH_BURST;
        let queues = self.queues.iter_mut();
        let mut due_queues: Vec<_> = queues.filter(|(_, queue)| now >= queue.locate_at).collect();
        due_queues.sort_by_key(|(_, queue)| queue.locate_at);
        for (&partition, queue) in due_queues {
            if self.searches_end_at > burst_end {
                break;
            }
            let route = self.routes.get(&partition);
            if route.is_some_and(|route| route.is_valid) {
                queue.locate_at = now + LEADER_SILENCE / 2;
            } else {
                queue.locate_at = now + queue.locate_interval;
                queue.locate_interval = MAX_LOCATE_INTERVAL.min(2 * queue.locate_interval);
            }
            // A local leader reports reliably when it steps down.
            if route.is_some_and(|route| route.is_valid && route.leader == self.node) {
                continue;
            }
            let mut targets = view.partitions[partition].replicas.clone();
            targets.extend(
                route
                    .map(|route| route.leader)
                    .into_iter()
                    .chain([self.node]),
            );
            targets.sort_unstable();
            targets.dedup();
            let origin = self.node;
            if targets != [origin] {
                self.searches_end_at = self.searches_end_at.max(now) + SEARCH_INTERVAL;
            }
            peers.extend(
                targets
                    .into_iter()
                    .map(|node| (node, PeerBody::Locate { partition, origin })),
            );
        }
    }

    /// Removes and returns the requests whose deadline has passed.
    pub fn expire_requests(&mut self, now: Instant) -> Vec<(Owner, PartitionResult)> {
        let mut results = Vec::new();
        self.queues.retain(|partition, queue| {
            for (_, pending) in queue.requests.extract_if(.., |_, pending| now >= pending.deadline) {
                let error = if pending.send_count > 0 && pending.request.has_effect() {
                    LogError::OutcomeUnknown(format!(
                        "log partition {partition} did not confirm the request in time; it may still take effect"
                    ))
                } else {
                    LogError::Refused(format!("log partition {partition} has no reachable leader"))
                };
                results.push((pending.owner, Err(error)));
            }
            !queue.requests.is_empty()
        });
        results
    }

    /// Returns when [`Self::locate_leaders`] has work next.
    pub fn get_deadline(&self) -> Option<Instant> {
        let locate_at = self.queues.values().map(|queue| queue.locate_at).min()?;
        let searches_end = self.searches_end_at.since_origin();
        let next_search = searches_end.saturating_sub(SEARCH_INTERVAL * MAX_SEARCH_BURST);
        Some(locate_at.max(Instant::from_origin(next_search)))
    }
}

#[cfg(test)]
mod tests {
    use gyre_protocol::control::build_initial_view;
    use gyre_protocol::input::REQUEST_TIMEOUT;
    use gyre_protocol::testing::build_cluster;

    use super::*;

    #[test]
    fn searches_for_all_partitions_are_paced_and_precede_their_retries() {
        let view = build_initial_view(&build_cluster(648, 352, 648));
        let (mut router, mut peers) = (PartitionRouter::new(NodeId(700), 0), PeerQueue::new());
        let (mut now, deadline) = (Instant::ZERO, Instant::ZERO + REQUEST_TIMEOUT);
        for partition in 0..648 {
            let request = (partition, PartitionRequest::GetOpenEpoch);
            router.submit(now, deadline, (), request, &mut peers);
        }
        while !matches!(
            peers.last(),
            Some((_, PeerBody::Locate { partition: 647, .. }))
        ) {
            now = router.get_deadline().unwrap();
            assert!(now < deadline, "partition 647 was not searched for");
            router.locate_leaders(now, &view, &mut peers);
        }
        assert_eq!(
            now.since_origin(),
            SEARCH_INTERVAL * (647 - MAX_SEARCH_BURST)
        );
        assert!(peers.len() <= 4 * 648);
    }
}
