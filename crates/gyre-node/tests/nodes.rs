//! Runs whole nodes on threads, loopback sockets and real files, through [`NodeHandle`].

use std::collections::HashSet;
use std::net::TcpListener;
use std::sync::Arc;
use std::thread::ThreadId;
use std::time::Duration;

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, Iteration, Job, Operator, Output, QueryError,
    QueryHandler, QueryTransport, StateMap, StateWriter, codec,
};
use gyre_node::{DataDirectory, JoinRequest, Node, NodeConfig, NodeHandle, StartError};
use gyre_protocol::control::Redundancy;
use gyre_protocol::input::{AppendRequest, BatchKind, ProducerSequence, ReadRequest, Receipt};
use gyre_protocol::{ClusterConfig, NodeDescriptor, NodeId, Settings};
use gyre_transport::CertificateAuthority;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(120);

/// Outputs the sum of all input bytes so far, times `factor`. A query returns the worker's index.
struct RunningSumJob {
    factor: u64,
}

impl Job for RunningSumJob {
    fn identity(&self) -> Vec<(String, String)> {
        vec![("sum.factor".to_owned(), self.factor.to_string())]
    }

    fn build(&self, dataflow: &Dataflow) -> Box<dyn QueryHandler> {
        let factor = self.factor;
        let values = dataflow
            .input()
            .flat_map(|batch| batch.payload.into_iter().map(u64::from));
        let values = values.exchange(|&value| value);
        let mut builder = dataflow.root().new_operator("sum");
        let input = builder.new_input(&values);
        let (output, sums) = builder.new_output();
        builder.run_every_epoch();
        builder.build(RunningSum {
            input,
            output,
            state: StateMap::default(),
        });
        let total = sums.gather(|total, sum| *total += sum);
        dataflow.output(&total.map(move |total| codec::encode(&(total * factor))));
        Box::new(IndexHandler(dataflow.worker_index()))
    }
}

struct RunningSum {
    input: Input<u64>,
    output: Output<u64>,
    state: StateMap<u8, u64>,
}

impl Operator for RunningSum {
    fn run(&mut self, context: &mut Context) {
        let sum = self.state.get_or_default(0);
        *sum += self.input.take(context).into_iter().sum::<u64>();
        self.output.send(*sum);
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        self.state.checkpoint(writer.table(0));
    }

    fn restore(
        &mut self,
        _: Iteration,
        _: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.state.restore(key, value)
    }
}

const RECORDED_REQUEST: &[u8] = b"recorded";

/// The threads that have answered a [`RECORDED_REQUEST`].
static RECORDED_THREADS: Mutex<Vec<ThreadId>> = Mutex::new(Vec::new());

struct IndexHandler(usize);

impl QueryHandler for IndexHandler {
    fn answer(&mut self, _: Option<Epoch>, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        if request == RECORDED_REQUEST {
            RECORDED_THREADS.lock().push(std::thread::current().id());
        }
        Ok(vec![self.0 as u8])
    }
}

/// Repeats `attempt` until it succeeds.
async fn retry<T, E: std::fmt::Debug>(mut attempt: impl AsyncFnMut() -> Result<T, E>) -> T {
    let deadline = tokio::time::Instant::now() + TIMEOUT;
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => assert!(
                tokio::time::Instant::now() < deadline,
                "timed out: {error:?}"
            ),
        }
        sleep(Duration::from_millis(20)).await;
    }
}

struct Machine {
    directory: TempDir,
    /// Stays bound while the node is stopped, so that no other test can take the port.
    listener: TcpListener,
    node: Option<Node>,
}

impl Machine {
    fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        Self {
            directory: tempfile::tempdir().unwrap(),
            listener,
            node: None,
        }
    }

    fn get_address(&self) -> String {
        self.listener.local_addr().unwrap().to_string()
    }

    fn start_node(&mut self, factor: u64) -> Result<(), StartError> {
        let settings = Settings {
            checkpoint_interval: Duration::from_millis(300),
            min_free_disk_bytes: 0,
            ..Settings::default()
        };
        let directory = DataDirectory::open(self.directory.path()).unwrap();
        let job = Arc::new(RunningSumJob { factor });
        let listener = self.listener.try_clone().unwrap();
        self.node = Some(Node::start_with_listener(
            directory, job, settings, listener,
        )?);
        Ok(())
    }
}

struct Cluster {
    machines: Vec<Machine>,
    next_sequence: u64,
    expected_sum: u64,
}

impl Cluster {
    /// Starts a cluster and seals its empty epoch 0.
    async fn start(
        node_count: usize,
        worker_count: usize,
        authority: Option<&CertificateAuthority>,
    ) -> Self {
        Self::start_with_copies(node_count, worker_count, 1, authority).await
    }

    async fn start_with_copies(
        node_count: usize,
        worker_count: usize,
        copy_count: usize,
        authority: Option<&CertificateAuthority>,
    ) -> Self {
        let mut machines: Vec<_> = (0..node_count).map(|_| Machine::new()).collect();
        let initial_members = (0..).zip(&machines).map(|(id, machine)| NodeDescriptor {
            id: NodeId(id),
            peer_address: machine.get_address(),
            http_address: format!("node-{id}:7400"),
            is_spare: false,
            zone: None,
        });
        let identity = RunningSumJob { factor: 1 }.identity();
        let mut cluster =
            ClusterConfig::generate(initial_members.collect(), worker_count, identity);
        cluster.copy_count = copy_count;
        for (machine, node) in machines.iter_mut().zip(cluster.initial_members.clone()) {
            let config = NodeConfig {
                node,
                cluster: cluster.clone(),
                join_view: None,
            };
            let credentials = authority.map(|authority| authority.issue_credentials(&[]).unwrap());
            DataDirectory::create(machine.directory.path(), &config, "", credentials.as_ref())
                .unwrap();
            machine.start_node(1).unwrap();
        }
        let cluster = Self {
            machines,
            next_sequence: 0,
            expected_sum: 0,
        };
        retry(async || cluster.get_handle(0).seal(Some(0)).await).await;
        cluster
    }

    fn get_handle(&self, index: usize) -> NodeHandle {
        self.machines[index]
            .node
            .as_ref()
            .expect("the node is running")
            .handle()
    }

    /// Appends a batch through node `writer`, and checks its epoch's summary on node `reader`.
    async fn append_and_check(&mut self, writer: usize, reader: usize) -> Receipt {
        let sequence = self.next_sequence;
        let payload: Vec<u8> = (0..50).map(|index| (sequence * 7 + index) as u8).collect();
        self.next_sequence += 1;
        self.expected_sum += payload.iter().copied().map(u64::from).sum::<u64>();
        let request = AppendRequest {
            kind: BatchKind::Events,
            writer_id: None,
            matches_any_writer: false,
            is_sequence_used: false,
            generation: None,
            is_removal: false,
            producer: Some(ProducerSequence {
                name: "test".to_owned(),
                sequence,
                cursor: None,
            }),
            is_initial: false,
            seal_epoch: None,
            event_count: payload.len() as u32,
            payload: payload.into(),
        };
        let receipt = retry(async || self.get_handle(writer).append(request.clone()).await).await;

        let reader = self.get_handle(reader);
        let mut completions = reader.watch_complete();
        let completion = completions.wait_for(|&epoch| epoch >= Some(receipt.epoch));
        if timeout(TIMEOUT, completion).await.is_err() {
            panic!(
                "{receipt:?} did not complete: {:?}",
                reader.get_status().await
            );
        }
        assert_eq!(
            self.get_sum(&reader, receipt.epoch).await,
            self.expected_sum
        );
        receipt
    }

    async fn get_sum(&self, handle: &NodeHandle, epoch: Epoch) -> u64 {
        let latest = retry(async || handle.get_latest(false).await).await;
        assert!(latest.unwrap().epoch >= epoch);
        let summaries = retry(async || handle.get_summaries(epoch, epoch, 1).await).await;
        codec::decode(&summaries[0].payload).unwrap()
    }

    async fn wait_for_full_redundancy(&self, index: usize) {
        retry(async || match self.get_handle(index).get_status().await {
            Ok(status) if status.redundancy == Redundancy::Full => Ok(()),
            status => Err(status),
        })
        .await;
    }
}

#[tokio::test]
async fn every_node_serves_appends_summaries_and_queries_over_tls() {
    let authority = CertificateAuthority::generate().unwrap();
    let mut cluster = Cluster::start(3, 6, Some(&authority)).await;
    for index in 0..3 {
        let receipt = cluster.append_and_check(index, (index + 1) % 3).await;
        let handle = cluster.get_handle(index);
        let workers = handle.get_workers().await.unwrap();
        for worker in 0..6 {
            let reply = workers.query(worker, Some(receipt.epoch), Vec::new()).await;
            assert_eq!(reply, Ok(vec![worker as u8]));
        }
        let Receipt {
            partition,
            epoch,
            offset,
            ..
        } = receipt;
        let request = ReadRequest {
            partition,
            from_epoch: epoch,
            to_epoch: epoch,
            cursor: None,
        };
        let page = retry(async || handle.read_epochs(request).await).await;
        assert_eq!(page.batches[0].offset, offset);
        let producer = retry(async || handle.get_producer("test".to_owned()).await).await;
        assert_eq!(producer.next_sequence, cluster.next_sequence);
    }
}

#[tokio::test]
async fn restart_of_all_nodes_keeps_state_and_summaries() {
    for node_count in [1, 3] {
        let mut cluster = Cluster::start(node_count, 3, None).await;
        let first_epoch = cluster.append_and_check(0, 0).await.epoch;
        let first_sum = cluster.expected_sum;
        for _ in 0..8 {
            cluster.append_and_check(0, 0).await;
        }
        cluster
            .machines
            .iter_mut()
            .for_each(|machine| machine.node = None);
        cluster
            .machines
            .iter_mut()
            .for_each(|machine| machine.start_node(1).unwrap());
        cluster.append_and_check(0, node_count - 1).await;
        assert_eq!(
            cluster.get_sum(&cluster.get_handle(0), first_epoch).await,
            first_sum
        );
    }
}

#[tokio::test]
async fn job_continues_without_a_node_and_heals_when_it_joins_wiped() {
    let mut cluster = Cluster::start(3, 3, None).await;
    cluster.append_and_check(0, 1).await;
    cluster.wait_for_full_redundancy(1).await;
    cluster.machines[0].node = None;
    cluster.append_and_check(1, 2).await;

    let request = JoinRequest {
        join_token: 1,
        peer_address: cluster.machines[0].get_address(),
        http_address: "node-0:7400".to_owned(),
        is_spare: false,
        zone: None,
    };
    let config = retry(async || {
        cluster
            .get_handle(1)
            .admit_node::<gyre_protocol::control::ControlError>(request.clone(), None, async {
                Ok(())
            })
            .await
    })
    .await;
    assert_eq!(config.node.id, NodeId(3));
    let machine = &mut cluster.machines[0];
    machine.directory = tempfile::tempdir().unwrap();
    DataDirectory::create(machine.directory.path(), &config, "", None).unwrap();
    machine.start_node(1).unwrap();
    cluster.wait_for_full_redundancy(0).await;

    cluster.machines[1].node = None;
    cluster.append_and_check(0, 0).await;
}

#[tokio::test]
async fn restart_with_other_job_settings_names_the_key() {
    let mut cluster = Cluster::start(1, 1, None).await;
    cluster.machines[0].node = None;
    let message = cluster.machines[0].start_node(2).unwrap_err().to_string();
    assert!(
        message.starts_with("sum.factor is 2, but the cluster was created with 1"),
        "{message}"
    );
}

#[tokio::test]
async fn query_of_all_instances_reaches_both_copies_of_a_worker() {
    let cluster = Cluster::start_with_copies(3, 1, 2, None).await;
    let workers = retry(async || cluster.get_handle(2).get_workers().await).await;
    let query = async || {
        RECORDED_THREADS.lock().clear();
        let epoch = cluster.get_handle(2).watch_complete().borrow().unwrap_or(0);
        workers
            .query_all_instances(0, Some(epoch), RECORDED_REQUEST.to_vec())
            .await
    };
    assert_eq!(retry(query).await, [0]);
    let threads: HashSet<_> = RECORDED_THREADS.lock().drain(..).collect();
    assert!(threads.len() >= 2, "only {threads:?} has answered");
}
