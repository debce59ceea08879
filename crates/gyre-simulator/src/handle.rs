//! The asynchronous interface through which clients and the operator act on the world.

use std::cell::{RefCell, RefMut};
use std::future::Future;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use futures::future::{Either, select};
use futures::{FutureExt, StreamExt};
use gyre_dataflow::{Epoch, Partitioner, QueryError, QueryTransport};
use gyre_protocol::control::{
    ClusterView, ControlError, ControlMessage, ControlRequest, ControlResult,
};
use gyre_protocol::execution::WorkerMessage;
use gyre_protocol::input::{LogError, LogMessage, LogReply, LogRequest};
use gyre_protocol::{Address, Message, Reply, RequestId};
use gyre_social::Reader;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::world::{Event, MachineIndex, World};

/// The time after which a client gives up on a request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// A shared reference to the world.
#[derive(Clone)]
pub struct WorldHandle(Rc<RefCell<World>>);

impl WorldHandle {
    pub fn new(world: World) -> Self {
        Self(Rc::new(RefCell::new(world)))
    }

    /// Borrows the world. The borrow must end before the next `await`.
    pub fn world(&self) -> RefMut<'_, World> {
        self.0.borrow_mut()
    }

    /// Returns the newest view of a cluster that has been healthy.
    pub fn expect_view(&self) -> Arc<ClusterView> {
        let view = self.world().checker.view.clone();
        view.expect("a healthy cluster has published a view")
    }

    /// Borrows the run's random generator.
    pub fn random(&self) -> RefMut<'_, SmallRng> {
        RefMut::map(self.world(), |world| &mut world.scheduler.random)
    }

    /// Returns true with `probability`.
    pub fn draw_bool(&self, probability: f64) -> bool {
        self.random().random_bool(probability)
    }

    /// Returns a uniformly chosen number in `range`.
    pub fn draw_number(&self, range: Range<u64>) -> u64 {
        self.random().random_range(range)
    }

    /// Returns a random machine, whatever its state.
    pub fn draw_machine(&self) -> MachineIndex {
        let machine_count = self.world().machines.len();
        self.random().random_range(0..machine_count)
    }

    /// Returns the time since the start of the run.
    pub fn now(&self) -> Duration {
        self.world().scheduler.now()
    }

    /// Waits for `duration` of virtual time.
    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.world()
            .scheduler
            .schedule(duration, Event::Timer(sender));
        receiver.map(drop)
    }

    /// Waits for a uniformly chosen number of milliseconds in `range`.
    pub async fn sleep_millis(&self, range: Range<u64>) {
        let micros = self.draw_number(range.start * 1000..range.end * 1000);
        self.sleep(Duration::from_micros(micros)).await;
    }

    /// Sends `request` to the log service of `machine`.
    pub async fn request_log(&self, machine: MachineIndex, request: LogRequest) -> LogReply {
        let target = Address::log(self.world().machines[machine].node_id);
        let create_message = |request_id| {
            LogMessage::Request {
                request_id,
                request,
            }
            .into()
        };
        match self.send_request(machine, target, create_message).await {
            Some(Reply::Log(reply)) => reply,
            _ => Err(LogError::OutcomeUnknown(format!("{target} did not answer"))),
        }
    }

    /// Sends `request` to the control service of `machine`.
    pub async fn request_control(
        &self,
        machine: MachineIndex,
        request: ControlRequest,
    ) -> ControlResult {
        let target = Address::control(self.world().machines[machine].node_id);
        let create_message = |request_id| {
            ControlMessage::Request {
                request_id,
                request,
            }
            .into()
        };
        match self.send_request(machine, target, create_message).await {
            Some(Reply::Control(reply)) => reply,
            _ => Err(ControlError::Unavailable(format!(
                "{target} did not answer"
            ))),
        }
    }

    /// Runs `read` with a reader of `epoch` whose queries go through `machine`.
    /// It reads from the rebuild with the generation `rebuild`, or else from the live workers.
    pub async fn read_results<T>(
        &self,
        machine: MachineIndex,
        rebuild: Option<u64>,
        epoch: Option<Epoch>,
        read: impl AsyncFnOnce(Reader<QuerySender>) -> T,
    ) -> T {
        let (sender, receiver) = mpsc::unbounded::<Query>();
        let cluster = self.world().cluster.clone();
        let view = self
            .get_view(machine)
            .and_then(|view| match (rebuild, epoch) {
                (Some(generation), _) => view.project(generation),
                (None, Some(epoch)) => view.project_for_query(epoch),
                (None, None) => Some(view),
            });
        // A server queries an epoch only once it has the view that names the epoch's job version.
        let expected_version = epoch.map(|epoch| self.world().checker.find_job_version(epoch));
        let view = view
            .filter(|view| expected_version.is_none_or(|it| it == view.get_current_job_version()));
        let generation = view.as_ref().map(|view| view.generation);
        let partitioner =
            Partitioner::new(cluster.seed, view.map_or(1, |it| it.count_base_workers()));
        let serve = receiver.for_each_concurrent(None, async |query| {
            _ = query.reply.send(
                self.query_worker(
                    machine,
                    generation,
                    query.worker,
                    query.epoch,
                    query.request,
                )
                .await,
            );
        });
        futures::join!(
            read(Reader::new(QuerySender {
                partitioner,
                sender
            })),
            serve
        )
        .0
    }

    fn get_view(&self, machine: MachineIndex) -> Option<Arc<ClusterView>> {
        self.world().machines[machine]
            .process
            .as_ref()?
            .view
            .clone()
    }

    /// Sends `request` from `machine` to `worker` of `generation`.
    pub async fn query_worker(
        &self,
        machine: MachineIndex,
        generation: Option<u64>,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> Result<Vec<u8>, QueryError> {
        if let Some(view) = self
            .get_view(machine)
            .and_then(|view| view.project(generation?))
        {
            let target = Address::worker(view.workers[worker].primary, view.generation, worker);
            let create_message = |request_id| {
                WorkerMessage::Query {
                    request_id,

                    epoch,
                    request,
                }
                .into()
            };
            if let Some(Reply::Worker(reply)) =
                self.send_request(machine, target, create_message).await
            {
                return reply;
            }
        }
        Err(QueryError::Unavailable(format!(
            "worker {worker} did not answer"
        )))
    }

    async fn send_request(
        &self,
        machine: MachineIndex,
        target: Address,
        create_message: impl FnOnce(RequestId) -> Message,
    ) -> Option<Reply> {
        let reply = self.world().send_request(machine, target, create_message);
        match select(reply, pin!(self.sleep(REQUEST_TIMEOUT))).await {
            Either::Left((reply, _)) => reply.ok(),
            Either::Right(_) => None,
        }
    }
}

struct Query {
    worker: usize,
    epoch: Option<Epoch>,
    request: Vec<u8>,
    reply: oneshot::Sender<Result<Vec<u8>, QueryError>>,
}

/// A [`QueryTransport`] into the world. It is a channel because the trait requires `Send`.
pub struct QuerySender {
    partitioner: Partitioner,
    sender: mpsc::UnboundedSender<Query>,
}

impl QueryTransport for QuerySender {
    fn partitioner(&self) -> Partitioner {
        self.partitioner
    }

    fn query(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> impl Future<Output = Result<Vec<u8>, QueryError>> + Send {
        let (reply, receiver) = oneshot::channel();
        let query = Query {
            worker,
            epoch,
            request,
            reply,
        };
        self.sender
            .unbounded_send(query)
            .expect("queries are served while the reader exists");
        receiver.map(|reply| reply.expect("every query is answered"))
    }
}
