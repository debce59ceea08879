//! Runs senders and receivers against a model of the log and of a slow, lossy network.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use gyre_fs::SimulatedFileSystem;
use gyre_protocol::control::build_initial_view;
use gyre_protocol::execution::WorkerMessage;
use gyre_protocol::input::{BatchKind, LogMessage, LogRequest, LogResponse, ReadPage, SavedBatch};
use gyre_protocol::testing::{build_cluster, create_context};
use gyre_protocol::{Message, Output, Reply, Settings};

use super::*;

const WORKER_COUNT: usize = 3;
const PARTITION_COUNT: usize = 6;
const EPOCH_COUNT: u64 = 60;
const EPOCHS_PER_PAGE: u64 = 2;
const BATCH_BYTES: usize = 300_000;
const DELAY: Duration = Duration::from_millis(25);

/// Gives each shard a third of each payload.
struct EqualShards;

impl InputMerging for EqualShards {
    fn shard_payload(&self, payload: &[u8], shards: Range<usize>, _: usize) -> Vec<Option<Bytes>> {
        let create_share = |shard| Some(vec![shard as u8; payload.len() / WORKER_COUNT].into());
        shards.map(create_share).collect()
    }

    fn has_deletions(&self, _: &[u8]) -> bool {
        false
    }

    fn create_merger(&self, _: usize) -> Box<dyn InputMerger> {
        unreachable!("the test takes the payloads itself")
    }

    fn compute_digest(&self, _: &[u8]) -> u64 {
        0
    }

    fn find_expected_digest(&self, _: &[u8]) -> Option<u64> {
        None
    }
}

struct TestWorker {
    sender: ShardSender,
    receiver: ShardReceiver,
    pacer: SnapshotPacer,
    positions: Vec<u64>,
}

fn start_worker(index: usize, now: Instant) -> TestWorker {
    let cluster = Arc::new(build_cluster(WORKER_COUNT as u32, 0, PARTITION_COUNT));
    let mut view = build_initial_view(&cluster);
    view.workers.truncate(WORKER_COUNT);
    for (index, worker) in view.workers.iter_mut().enumerate() {
        (worker.primary, worker.copy) = (NodeId(index as u32), None);
    }
    let settings = Arc::new(Settings {
        rebuild_bytes_per_second: 96 << 20,
        ..Settings::default()
    });
    let disk = SimulatedFileSystem::new(0);
    let mut context = create_context(NodeId(index as u32), &cluster, &settings, &disk);
    context.random_seed = (now - Instant::ZERO).as_nanos() as u64;
    let plan = MergePlan {
        merging: Arc::new(EqualShards),
        snapshot: None,
        last_epoch: EPOCH_COUNT - 1,
        expected_digest: None,
        pass_count: 1,
        worker_count: WORKER_COUNT,
        partition_count: PARTITION_COUNT,
    };
    TestWorker {
        sender: ShardSender::new(&context, Arc::new(plan), 16 << 20),
        receiver: ShardReceiver::new(&view, 0..PARTITION_COUNT, Some(index), now),
        pacer: SnapshotPacer::new(&context, &view, &view),
        positions: Vec::new(),
    }
}

fn read_page(request: LogRequest) -> LogResponse {
    let LogRequest::Read(read) = request else {
        unreachable!("a reader of events has sent {request:?}");
    };
    let first_epoch = read.cursor.unwrap_or(0);
    let create_batch = |epoch| SavedBatch {
        epoch,
        offset: epoch,
        kind: BatchKind::Events,
        event_count: 1,
        payload: Bytes::from_static(&[0; BATCH_BYTES]),
    };
    let end_epoch = first_epoch + EPOCHS_PER_PAGE;
    LogResponse::Page(ReadPage {
        batches: (first_epoch..end_epoch).map(create_batch).collect(),
        next_cursor: (end_epoch < EPOCH_COUNT).then_some(end_epoch),
    })
}

/// What a shuffle has cost.
#[derive(Debug, Default)]
struct Outcome {
    duration: Duration,
    received_bytes: [usize; WORKER_COUNT],
    /// The most bytes that a worker has sent to others at one instant.
    max_burst_bytes: usize,
}

/// Runs a shuffle, and asserts that each worker gets each payload once, and those of a partition in order.
/// Every message with an index that `is_lost` is dropped, and worker 1 restarts at `restart_millis`.
fn run_shuffle(is_lost: impl Fn(u64) -> bool, restart_millis: &[u64]) -> Outcome {
    let mut workers = Vec::from_iter((0..WORKER_COUNT).map(|it| start_worker(it, Instant::ZERO)));
    let (mut messages, mut message_count) = (BTreeMap::new(), 0);
    let (mut outbox, mut outcome) = (Outbox::default(), Outcome::default());
    while (workers.iter()).any(|worker| worker.receiver.get_frontier().is_some()) {
        outcome.duration += Duration::from_millis(1);
        assert!(outcome.duration.as_secs() < 100, "the shuffle has stalled");
        let now = Instant::ZERO + outcome.duration;
        if restart_millis.contains(&(outcome.duration.as_millis() as u64)) {
            workers[1] = start_worker(1, now);
        }
        for (index, worker) in workers.iter_mut().enumerate() {
            let address = Address::worker(NodeId(index as u32), 0, index);
            let due_keys = (now, index, 0)..(now, index + 1, 0);
            for (_, (from, message)) in messages.extract_if(due_keys, |_, _| true) {
                match message {
                    Message::Reply {
                        request_id,
                        reply: Reply::Log(reply),
                    } => assert!(
                        worker
                            .sender
                            .handle_reply(now, request_id, reply, &mut worker.pacer)
                            .is_ok()
                    ),
                    Message::Worker(WorkerMessage::Merge(message)) => match message {
                        MergeMessage::Request(request) => {
                            (worker.sender).handle_request(now, from, request, &mut outbox)
                        }
                        MergeMessage::Close { partition } => {
                            worker.sender.close_stream(partition, from)
                        }
                        MergeMessage::Section(section) => {
                            outcome.received_bytes[index] += count_bytes(&section);
                            worker.receiver.handle_section(now, section)
                        }
                        MergeMessage::Heartbeat { .. } => {}
                    },
                    message => unreachable!("a worker has got {message:?}"),
                }
            }
            let frontier = worker.receiver.get_frontier();
            while let Some(payload) = worker.receiver.take_payload(now, &mut outbox) {
                assert_eq!(payload.bytes[0], index as u8);
                assert!(frontier.is_some_and(|it| it <= payload.position));
                worker.positions.push(payload.position);
            }
            worker.receiver.send_requests(now, &mut outbox);
            worker.sender.poll(now, &mut worker.pacer, &mut outbox);
            let mut burst_bytes = 0;
            for output in outbox.drain() {
                let Output::Send(envelope) = output else {
                    continue;
                };
                message_count += 1;
                let message = match envelope.message {
                    Message::Log(LogMessage::Request {
                        request_id,
                        request,
                    }) => {
                        let reply = Reply::Log(Ok(read_page(request)));
                        Message::Reply { request_id, reply }
                    }
                    _ if is_lost(message_count) => continue,
                    message => message,
                };
                if let Message::Worker(WorkerMessage::Merge(MergeMessage::Section(it))) = &message
                    && envelope.to != address
                {
                    burst_bytes += count_bytes(it);
                }
                let key = (now + DELAY, envelope.to.node.0 as usize, message_count);
                messages.insert(key, (address, message));
            }
            outcome.max_burst_bytes = outcome.max_burst_bytes.max(burst_bytes);
        }
    }
    let partition_count = PARTITION_COUNT as u64;
    for TestWorker { mut positions, .. } in workers {
        positions.sort_by_key(|position| (position - 1) % partition_count);
        let expected_positions = (0..partition_count)
            .flat_map(|it| (0..EPOCH_COUNT).map(move |epoch| 1 + epoch * partition_count + it));
        assert_eq!(positions, Vec::from_iter(expected_positions));
    }
    outcome
}

fn count_bytes(section: &gyre_protocol::execution::MergeSection) -> usize {
    section.payloads.iter().map(|it| it.bytes.len()).sum()
}

const SHARD_BYTES: usize = EPOCH_COUNT as usize * PARTITION_COUNT * BATCH_BYTES / WORKER_COUNT;

#[test]
fn reads_and_sections_overlap_in_small_bursts() {
    let outcome = run_shuffle(|_| false, &[]);
    // One read and one section at a time would take three delays for each of a worker's 60 pages.
    assert!(outcome.duration < 60 * DELAY, "{outcome:?}");
    assert!(outcome.max_burst_bytes <= 400_000, "{outcome:?}");
    assert_eq!(outcome.received_bytes, [SHARD_BYTES; WORKER_COUNT]);
}

#[test]
fn restart_repeats_only_the_shard_of_that_worker() {
    for restart_millis in [&[30][..], &[300], &[700], &[200, 400, 1900]] {
        let outcome = run_shuffle(|_| false, restart_millis);
        for index in [0, 2] {
            // The sections in flight from the restarted worker may be repeated.
            let byte_count = outcome.received_bytes[index];
            assert!(byte_count <= SHARD_BYTES * 21 / 20, "{outcome:?}");
        }
    }
}

#[test]
fn payloads_arrive_once_and_in_order_through_lost_messages_and_restarts() {
    for period in [17, 61, 200] {
        run_shuffle(|index| index % period == 0, &[]);
        run_shuffle(|index| index % period == 0, &[500, 2600, 4000]);
    }
}
