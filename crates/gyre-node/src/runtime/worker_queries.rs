//! Queries to either instance of a worker, directly or through a relay.

use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::{Epoch, Partitioner, QueryError, QueryTransport};
use gyre_protocol::control::{ClusterView, QueryRoute, QueryRoutes, WorkerPlacement};
use gyre_protocol::execution::{WorkerMessage, WorkerReply};
use gyre_protocol::{Address, Lane, Message, Reply, WorkerId};
use tokio::time::{sleep, timeout};

use super::NodeHandle;
use super::handle::REQUEST_TIMEOUT;

/// The time between attempts to reach a worker.
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The workers of one generation.
///
/// A request may hold values from earlier replies, which mean something else in another generation.
/// So every query of one client request must go through the same value of this type.
#[derive(Clone)]
pub struct Workers {
    node: NodeHandle,
    /// The projection for the generation, as of the time of this value's creation.
    view: Arc<ClusterView>,
}

impl Workers {
    /// Returns the workers' [`generation`](ClusterView::generation).
    pub fn generation(&self) -> u64 {
        self.view.generation
    }

    /// Returns the id of the history that the workers belong to.
    pub fn get_history_id(&self) -> u64 {
        (self.node.get_history_id()).expect("a node with a view has a history id")
    }

    /// Returns whether the workers belong to a rebuild, and not to the live job.
    pub fn is_rebuild(&self) -> bool {
        self.generation() & gyre_protocol::control::REBUILD_GENERATION_FLAG != 0
    }
}

impl NodeHandle {
    /// Returns the id of the node's history, within which generations and epochs are numbered.
    ///
    /// It is set before the node has a view, and never changes.
    pub fn get_history_id(&self) -> Option<u64> {
        self.supervisor.context.history.get_id()
    }

    /// Returns the active workers, as soon as this node has a view.
    ///
    /// # Errors
    ///
    /// Fails if the node does not reach the metadata group in time.
    pub async fn get_workers(&self) -> Result<Workers, QueryError> {
        let mut views = self.supervisor.view.subscribe();
        _ = timeout(REQUEST_TIMEOUT, views.wait_for(Option::is_some)).await;
        let view = self.get_view().ok_or_else(|| {
            QueryError::Unavailable("this node has not reached the metadata group yet".to_owned())
        })?;
        Ok(Workers {
            node: self.clone(),
            view,
        })
    }

    /// Returns the running workers that have computed the results of the complete `epoch`, if any.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::get_workers`] does.
    pub async fn find_workers(&self, epoch: Epoch) -> Result<Option<Workers>, QueryError> {
        let workers = self.get_workers().await?;
        let view = workers.view.project_for_query(epoch);
        Ok(view.map(|view| Workers { view, ..workers }))
    }

    /// Returns the workers of `generation`, if this node's view has them.
    pub fn find_generation(&self, generation: u64) -> Option<Workers> {
        Some(Workers {
            node: self.clone(),
            view: self.get_view()?.project(generation)?,
        })
    }

    /// Asks `worker` of the generation that `view` describes.
    async fn query_generation(
        &self,
        view: &ClusterView,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> WorkerReply {
        let (generation, worker_count) = (view.generation, view.count_base_workers());
        if worker >= worker_count {
            let reason = format!("worker {worker} does not exist: worker_count is {worker_count}");
            return Err(QueryError::Invalid(reason));
        }
        let query = |is_hedge| self.query_instance(is_hedge, generation, worker, epoch, &request);
        // Two hedges are only a last resort: a provisional one, because the copy may be replaying,
        // and one that bypasses the relay of a single instance, because it opens a connection.
        let may_hedge_early = epoch.is_some() && view.get_copy_count(self.cluster()) > 1;
        let budget = &self.get_router().gateway.hedge_budget;
        let reply = async {
            match may_hedge_early {
                true => budget.run_on_faster_copy(query).await,
                false => budget.run_query(false, query).await,
            }
        };
        let result = timeout(REQUEST_TIMEOUT, reply).await.ok().flatten();
        result.unwrap_or_else(|| Err(describe_timeout(worker)))
    }

    /// Returns the route to the primary in `placement`, or if `is_hedge` an independent one.
    fn find_route(
        &self,
        view: &ClusterView,
        placement: &WorkerPlacement,
        is_hedge: bool,
    ) -> Option<QueryRoute> {
        let routes = QueryRoutes::new(self.cluster(), view, self.node_id());
        let mut routes = routes.iterate_routes(placement);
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
                let view = view.as_ref()?;
                let placement = view.find_placement(WorkerId {
                    generation,
                    index: worker,
                })?;
                let route = self.find_route(view, &placement, is_hedge)?;
                let target = Address::worker(route.target, generation, worker);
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
                        epoch,
                        request,
                    },
                    None => Message::Worker(WorkerMessage::Query {
                        request_id,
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
            } else {
                let reason = "the workers' state was replaced during the request";
                return (!is_hedge).then(|| Err(QueryError::Unavailable(reason.to_owned())));
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

impl QueryTransport for Workers {
    fn partitioner(&self) -> Partitioner {
        Partitioner::new(self.node.cluster().seed, self.view.count_base_workers())
    }

    async fn query(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> Result<Vec<u8>, QueryError> {
        self.node
            .query_generation(&self.view, worker, epoch, request)
            .await
    }

    async fn query_all_instances(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> WorkerReply {
        let query = |is_hedge| {
            (self.node).query_instance(is_hedge, self.generation(), worker, epoch, &request)
        };
        let replies = async { tokio::join!(query(false), query(true)) };
        match timeout(REQUEST_TIMEOUT, replies).await {
            Ok((_, Some(Err(error)))) => Err(error),
            Ok((Some(reply), _)) => reply,
            _ => Err(describe_timeout(worker)),
        }
    }
}

fn describe_timeout(worker: usize) -> QueryError {
    QueryError::Unavailable(format!(
        "worker {worker} did not answer within {REQUEST_TIMEOUT:?}"
    ))
}
