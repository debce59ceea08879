//! Queries to either instance of a worker, directly or through a relay.

use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::{Epoch, Partitioner, QueryError, QueryTransport};
use tokio::time::{sleep, timeout};

use super::NodeHandle;
use super::handle::REQUEST_TIMEOUT;
use crate::control::{ClusterView, QueryRoute, QueryRoutes};
use crate::execution::{WorkerMessage, WorkerReply};
use crate::{Address, Lane, Message, Reply};

/// The time between attempts to reach a worker.
const RETRY_DELAY: Duration = Duration::from_millis(50);

impl NodeHandle {
    /// Returns the [`generation`](ClusterView::generation) of the workers, as this node knows it.
    pub fn get_generation(&self) -> u64 {
        self.get_view().map_or(0, |view| view.generation)
    }

    /// Like [`QueryTransport::query`], but fails unless `worker` is of `generation`. Use one
    /// generation for queries that depend on each other's replies.
    pub async fn query_generation(
        &self,
        generation: u64,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> WorkerReply {
        let worker_count = self.cluster().base_worker_count();
        if worker >= worker_count {
            let reason = format!("worker {worker} does not exist: worker_count is {worker_count}");
            return Err(QueryError::Invalid(reason));
        }
        let query = |is_hedge| self.query_instance(is_hedge, generation, worker, epoch, &request);
        // Two hedges are only a last resort: a provisional one, because the copy may be replaying,
        // and one that bypasses the relay of a single instance, because it opens a connection.
        let may_hedge_early = epoch.is_some() && self.cluster().copy_count > 1;
        let reply = (self.get_router().gateway.hedge_budget).run_query(may_hedge_early, query);
        let result = timeout(REQUEST_TIMEOUT, reply).await.ok().flatten();
        result.unwrap_or_else(|| {
            let reason = format!("worker {worker} did not answer within {REQUEST_TIMEOUT:?}");
            Err(QueryError::Unavailable(reason))
        })
    }

    /// Returns the route to the primary of `worker`, or if `is_hedge` an independent one.
    fn find_route(&self, view: &ClusterView, worker: usize, is_hedge: bool) -> Option<QueryRoute> {
        let routes = QueryRoutes::new(self.cluster(), view, self.node_id());
        let mut routes = routes.iterate_routes(&view.workers[worker]);
        let first = routes.next()?;
        match is_hedge {
            true => routes.next().or(first.relay.map(|_| QueryRoute {
                relay: None,
                ..first
            })),
            false => Some(first),
        }
    }

    /// Asks one instance of `worker`, again whenever its route changes or the request is lost. After
    /// a loss it uses no relay until the worker moves. Returns `None` if a hedge has no route.
    async fn query_instance(
        &self,
        is_hedge: bool,
        generation: u64,
        worker: usize,
        epoch: Option<Epoch>,
        request: &[u8],
    ) -> Option<WorkerReply> {
        let mut views = self.supervisor.view.subscribe();
        let mut failed_target = None;
        loop {
            let get_route = move |view: &Option<Arc<ClusterView>>| {
                let route = self.find_route(view.as_ref()?, worker, is_hedge)?;
                let target = Address::worker(route.target, worker);
                let relay = route.relay.filter(|_| failed_target != Some(target));
                Some((target, relay.map(Address::gateway)))
            };
            let route = get_route(&views.borrow_and_update());
            if let Some((target, relay)) = route {
                let request = request.to_vec();
                let create_message = |request_id| match relay {
                    Some(_) => Message::RelayQuery {
                        request_id,
                        target,
                        generation,
                        epoch,
                        request,
                    },
                    None => Message::Worker(WorkerMessage::Query {
                        request_id,
                        generation,
                        epoch,
                        request,
                    }),
                };
                let reply =
                    self.send_request(relay.unwrap_or(target), Lane::Normal, create_message);
                tokio::select! {
                    biased;
                    reply = reply => if let Some(Reply::Worker(reply)) = reply {
                        return Some(reply);
                    },
                    _ = views.wait_for(|view| get_route(view) != route) => continue,
                }
                failed_target = Some(target);
            } else if is_hedge {
                return None;
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

impl QueryTransport for NodeHandle {
    fn partitioner(&self) -> Partitioner {
        Partitioner::new(self.cluster().seed, self.cluster().base_worker_count())
    }

    async fn query(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> Result<Vec<u8>, QueryError> {
        self.query_generation(self.get_generation(), worker, epoch, request)
            .await
    }
}
