//! Pages, cursors and changes of named results whose rows are large or deeply nested.

use futures::channel::{mpsc, oneshot};
use futures::executor::block_on;
use futures::{StreamExt, TryStreamExt};
use gyre_dataflow::testing::TestCluster;
use gyre_dataflow::{Epoch, Grid, InputBatch, Partitioner, QueryError, QueryTransport, Stream};
use gyre_job::{Application, PageRequest, ResultReader};
use gyre_model::JobSettings;
use serde::{Deserialize, Serialize};
use serde_json::json;

/// A text as its start and its length.
type Text = (String, usize);

/// A key, a value and the change of their multiplicity.
type Update = (Text, Text, i64);

const MAX_CURSOR_LENGTH: usize = 4500;
const MAX_PAGE_BYTES: usize = 4 << 20;

fn expand_text((start, length): &Text) -> String {
    start.clone() + &"x".repeat(length.saturating_sub(start.len()))
}

fn run_job(
    application: Application,
    worker_count: usize,
    epochs: &[Vec<impl Serialize>],
) -> (TestCluster, ResultReader) {
    let job = application.configure(JobSettings::default()).unwrap();
    let mut cluster = TestCluster::new(job.clone(), Grid::new(&[worker_count]), 0);
    for events in epochs {
        let lines: String = events.iter().map(|it| format!("{}\n", json!(it))).collect();
        cluster.push_epoch(vec![vec![InputBatch::new(0, events.len() as u32, lines)]]);
    }
    cluster.run_until_complete();
    (cluster, job.find_result("rows").unwrap().clone())
}

fn store_texts(worker_count: usize, epochs: &[Vec<Update>]) -> (TestCluster, ResultReader) {
    let application = Application::new("test", |updates: Stream<Update>, job| {
        let expand = |(key, value, count)| ((expand_text(&key), expand_text(&value)), count);
        job.publish("rows", updates.map(expand));
    });
    run_job(application, worker_count, epochs)
}

/// Returns 60 ascending rows, ten per key, with every combination of small and large parts.
fn list_updates(count: i64) -> Vec<Update> {
    let create_update = |index: usize| {
        let key = (format!("{}", index / 10), [1, 3000][index / 10 % 2]);
        let value_length = [1, 40_000, 700_000, 1_500_000][index % 4];
        (key, (format!("{index:02}"), value_length), count)
    };
    (0..60).map(create_update).collect()
}

/// Returns the first two digits of a value's JSON.
fn parse_index(json: &str) -> usize {
    json[1..3].parse().unwrap()
}

#[test]
fn pages_are_bounded_in_bytes_and_their_short_cursors_omit_no_row() {
    let epochs = [list_updates(1), list_updates(-1)];
    let clusters = [3, 3, 2].map(|worker_count| store_texts(worker_count, &epochs));
    for limit in [1, 7, 1000] {
        let (mut indexes, mut after) = (Vec::new(), None::<String>);
        for (cluster, reader) in clusters.iter().cycle() {
            let request = PageRequest {
                after: after.as_deref(),
                limit,
            };
            let page = block_on(reader.list_rows(cluster, 0, request)).unwrap();
            let byte_count: usize = page.rows.iter().map(|row| row.value.get().len()).sum();
            assert!(byte_count <= MAX_PAGE_BYTES, "byte_count is {byte_count}");
            indexes.extend(page.rows.iter().map(|row| parse_index(row.value.get())));
            let Some(cursor) = page.next_after else { break };
            assert!(cursor.len() <= MAX_CURSOR_LENGTH, "{}", cursor.len());
            after = Some(cursor);
        }
        assert_eq!(indexes, Vec::from_iter(0..60), "limit {limit}");

        for key_index in 0..2 {
            let key = expand_text(&epochs[0][10 * key_index].0);
            let (mut indexes, mut after) = (Vec::new(), None);
            for (cluster, reader) in clusters.iter().cycle() {
                let request = PageRequest {
                    after: after.as_deref(),
                    limit,
                };
                let page = block_on(reader.get_values(cluster, 0, &key, request)).unwrap();
                let byte_count: usize = page.values.iter().map(|value| value.get().len()).sum();
                assert!(byte_count <= MAX_PAGE_BYTES, "byte_count is {byte_count}");
                indexes.extend(page.values.iter().map(|value| parse_index(value.get())));
                after = page.next_after;
                if after.is_none() {
                    break;
                }
            }
            assert_eq!(indexes, Vec::from_iter(10 * key_index..10 * key_index + 10));
        }
    }
}

type Query = (
    usize,
    Option<Epoch>,
    Vec<u8>,
    oneshot::Sender<Result<Vec<u8>, QueryError>>,
);

/// Unlike a [`TestCluster`], it is `Sync`.
struct QueuedTransport(Partitioner, mpsc::UnboundedSender<Query>);

impl QueryTransport for QueuedTransport {
    fn partitioner(&self) -> Partitioner {
        self.0
    }

    async fn query(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> Result<Vec<u8>, QueryError> {
        let (sender, reply) = oneshot::channel();
        (self.1.unbounded_send((worker, epoch, request, sender))).unwrap();
        reply.await.unwrap()
    }
}

#[test]
fn chunks_of_changes_are_bounded_in_bytes_and_omit_no_row() {
    let mut replacements = list_updates(-1);
    replacements.truncate(30);
    let rename = |(key, (start, length), _): Update| (key, (start + "y", length), 1);
    replacements.extend(list_updates(1).into_iter().skip(30).map(rename));
    let (cluster, reader) = store_texts(3, &[list_updates(1), replacements]);
    for epoch in [0, 1] {
        let (sender, queries) = mpsc::unbounded();
        let transport = QueuedTransport(QueryTransport::partitioner(&cluster), sender);
        let (cluster, reader) = (&cluster, &reader);
        let answer_queries = queries.for_each(|(worker, epoch, request, reply)| async move {
            _ = reply.send(QueryTransport::query(cluster, worker, epoch, request).await);
        });
        let changes = match epoch {
            0 => reader.stream_initial_changes(&transport, epoch),
            _ => reader.stream_changes(&transport, epoch),
        };
        let read_chunks = async {
            let chunks = changes.try_collect::<Vec<_>>().await;
            transport.1.close_channel();
            chunks.unwrap()
        };
        let mut indexes = Vec::new();
        for chunk in block_on(futures::future::join(read_chunks, answer_queries)).0 {
            let rows = Vec::from_iter(chunk.iter().map(|row| json!(row)["value"].to_string()));
            let byte_count: usize = rows.iter().map(String::len).sum();
            assert!(byte_count <= MAX_PAGE_BYTES, "byte_count is {byte_count}");
            indexes.extend(rows.iter().map(|row| parse_index(row)));
        }
        indexes.sort_unstable();
        assert_eq!(indexes, Vec::from_iter(0..60));
    }
}

#[test]
fn row_above_the_size_limit_is_an_error_that_names_the_limit() {
    let update = (("a".to_owned(), 1), (String::new(), 64 << 20), 1);
    let (cluster, reader) = store_texts(1, &[vec![update]]);
    let request = PageRequest {
        after: None,
        limit: 1,
    };
    let error = block_on(reader.list_rows(&cluster, 0, request))
        .err()
        .unwrap();
    assert!(error.to_string().contains("at most 67108864"), "{error}");
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Tree(Vec<Tree>);

#[test]
fn cursor_of_a_recursive_type_cannot_overflow_the_stack() {
    let application = Application::new("test", |depths: Stream<usize>, job| {
        let build_tree = |depth| (0..depth).fold(Tree::default(), |tree, _| Tree(vec![tree]));
        job.publish(
            "rows",
            depths.map(move |depth| ((0_u8, build_tree(depth)), 1)),
        );
    });
    let (cluster, reader) = run_job(application, 2, &[vec![1, 100, 1500, 1501]]);
    let list_rows = |after: Option<&str>| {
        block_on(reader.list_rows(&cluster, 0, PageRequest { after, limit: 1 }))
    };
    let mut page = list_rows(None).unwrap();
    for depth in [100, 1500, 1501] {
        page = list_rows(page.next_after.as_deref()).unwrap();
        assert_eq!(page.rows[0].value.get().len(), 2 * (depth + 1));
    }
    for cursor in [
        "01".repeat(1 << 20),
        "r".to_owned(),
        "r0001010101".to_owned(),
    ] {
        assert!(matches!(
            list_rows(Some(&cursor)),
            Err(QueryError::Invalid(_))
        ));
    }
}
