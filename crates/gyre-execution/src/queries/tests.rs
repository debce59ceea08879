use gyre_protocol::{Message, NodeId, Output, Reply};

use super::*;

const QUERY_COST: Duration = Duration::from_micros(200);

/// A worker that has retired an epoch, and echoes requests that consist of their class. The second
/// field is the number of further answers that are unfinished.
struct EchoTarget(Epoch, usize);

impl QueryTarget for EchoTarget {
    fn get_readable_epoch(&self) -> Option<Epoch> {
        Some(self.0)
    }

    fn is_exchanging(&self) -> bool {
        false
    }

    fn classify_query(&self, _: Option<Epoch>, request: &[u8]) -> QueryClass {
        QueryClass::ALL[usize::from(request[0])]
    }

    fn answer_query(&mut self, epoch: Option<Epoch>, request: &[u8]) -> (WorkerReply, Duration) {
        assert!(epoch <= Some(self.0), "epoch {epoch:?} is not retired");
        if self.1 > 0 {
            self.1 -= 1;
            return (Err(QueryError::Unfinished), QUERY_COST);
        }
        (Ok(request.to_vec()), QUERY_COST)
    }
}

struct Fixture {
    queue: QueryQueue,
    target: Option<EchoTarget>,
    now: Instant,
}

impl Fixture {
    fn new() -> Self {
        Self {
            queue: QueryQueue::new(true),
            target: Some(EchoTarget(5, 0)),
            now: Instant::ZERO,
        }
    }

    /// Sends `count` queries for epoch 5, and returns the immediate replies.
    fn send_queries(&mut self, class: QueryClass, count: usize) -> Vec<WorkerReply> {
        let mut outbox = Outbox::default();
        for _ in 0..count {
            let query = Query {
                from: Address::gateway(NodeId(0)),
                request_id: RequestId(0),
                epoch: Some(5),
                request: vec![class as u8],
            };
            (self.queue).push(self.now, query, self.target.as_mut(), &mut outbox);
        }
        take_replies(&mut outbox)
    }

    /// Polls at the queue's deadlines for `milliseconds`, and returns the replies.
    fn run_for(&mut self, milliseconds: u64, has_work: bool) -> Vec<WorkerReply> {
        let end_time = self.now + Duration::from_millis(milliseconds);
        let (mut replies, mut outbox) = (Vec::new(), Outbox::default());
        while self.now < end_time {
            let deadline = (self.queue).poll(self.now, self.target.as_mut(), has_work, &mut outbox);
            replies.extend(take_replies(&mut outbox));
            self.now = deadline.map_or(end_time, |deadline| deadline.min(end_time));
        }
        replies
    }
}

fn take_replies(outbox: &mut Outbox) -> Vec<WorkerReply> {
    let get_reply = |output| match output {
        Output::Send(envelope) => match envelope.message {
            Message::Reply {
                reply: Reply::Worker(reply),
                ..
            } => Some(reply),
            _ => None,
        },
        Output::Publish(_) => None,
    };
    outbox.drain().filter_map(get_reply).collect()
}

#[test]
fn each_class_gets_its_share_under_overload() {
    let mut fixture = Fixture::new();
    let mut replies = QueryClass::ALL
        .map(|class| fixture.send_queries(class, 5000))
        .concat();
    replies.extend(fixture.run_for(1000, false));
    let percentages = QueryClass::ALL.map(|class| {
        let answers = replies.iter().filter(|it| **it == Ok(vec![class as u8]));
        (QUERY_COST * answers.count() as u32).as_millis() / 10
    });
    assert_eq!(percentages, [33, 5, 10, 16, 12, 10]);
}

#[test]
fn pages_yield_to_the_dataflow_and_to_point_queries_without_starving() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.send_queries(QueryClass::Page, 100), []);
    assert_eq!(fixture.run_for(24, true), []);
    assert_eq!(fixture.send_queries(QueryClass::Point, 1), [Ok(vec![0])]);
    assert_eq!(fixture.run_for(24, true).len(), 3);
}

#[test]
fn overload_refuses_pages_but_not_exports() {
    let mut fixture = Fixture::new();
    fixture.send_queries(QueryClass::Page, 5000);
    fixture.send_queries(QueryClass::Export, 5000);
    let mut replies = fixture.run_for(600, false);
    let refusals = fixture.send_queries(QueryClass::Page, 1);
    assert_eq!(refusals, [Err(QueryError::Overloaded)]);
    assert_eq!(fixture.send_queries(QueryClass::Export, 1), []);

    replies.extend(fixture.run_for(10_000, false));
    assert_eq!(replies.len(), 10_001);
    replies.retain(|reply| *reply == Ok(vec![QueryClass::Export as u8]));
    assert_eq!(replies.len(), 5001);
}

#[test]
fn queued_page_waits_for_its_epoch_again_after_a_restore() {
    let mut fixture = Fixture::new();
    fixture.send_queries(QueryClass::Page, 1);
    for (retired_epoch, expected_count) in [(None, 0), (Some(4), 0), (Some(5), 1)] {
        fixture.target = retired_epoch.map(|epoch| EchoTarget(epoch, 0));
        assert_eq!(fixture.run_for(10, false).len(), expected_count);
    }
}

#[test]
fn unfinished_query_continues_within_its_share_and_has_one_reply() {
    let mut fixture = Fixture::new();
    fixture.target = Some(EchoTarget(5, 1000));
    assert_eq!(fixture.send_queries(QueryClass::Export, 1), []);
    // 200 ms of work at a share of 1/6.
    assert_eq!(fixture.run_for(1150, false), []);
    let expected = [Ok(vec![QueryClass::Export as u8])];
    assert_eq!(fixture.run_for(100, false), expected);
}

#[test]
fn unfinished_query_is_refused_once_memory_is_short() {
    let mut fixture = Fixture::new();
    fixture.target = Some(EchoTarget(5, 1000));
    fixture.send_queries(QueryClass::Export, 1);
    for (is_short, expected) in [(false, vec![]), (true, vec![Err(QueryError::Overloaded)])] {
        assert_eq!(fixture.run_for(10, false), []);
        fixture.queue.check_memory(|| is_short);
        assert_eq!(fixture.run_for(10, false), expected);
    }
}
