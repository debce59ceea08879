//! The subscribers, point queries and status polls that accompany the load.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use gyre_client::{Client, EpochSelector, SubscriptionEvent, SubscriptionOptions};
use gyre_model::api::ChangeSelection;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep_until};

use super::Target;
use super::bulk_readers::BulkReader;
use super::recorder::{OBSERVER_COUNT, Recorder};

const BULK_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const BULK_RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const QUERY_RETRY_TIMEOUT: Duration = Duration::from_secs(5);
/// Further queries wait, so that a stalled cluster cannot exhaust the file descriptors. Their
/// latency includes the wait.
const MAX_QUERIES_IN_FLIGHT: usize = 256;

/// Background tasks, which end when this is dropped.
pub(super) struct Readers<'a> {
    target: &'a Target,
    recorder: Recorder,
    tasks: JoinSet<Result<()>>,
}

impl<'a> Readers<'a> {
    /// Starts the observers, on which all measurements depend, and the status poll.
    pub fn start(target: &'a Target, recorder: &Recorder) -> Self {
        let mut readers = Self {
            target,
            recorder: recorder.clone(),
            tasks: JoinSet::new(),
        };
        for observer_index in 0..OBSERVER_COUNT {
            readers.add_subscriber(
                readers.get_observer_node(observer_index),
                Some(observer_index),
                false,
            );
        }
        if target.shard.index == 0 {
            readers
                .tasks
                .spawn(poll_status(target.cluster.client.clone(), recorder.clone()));
        }
        readers
    }

    /// Returns the index of an observer whose node is not `node_index`, if there are two nodes.
    pub fn choose_observer(&self, node_index: usize) -> usize {
        usize::from(self.get_observer_node(0) == node_index)
    }

    fn get_observer_node(&self, observer_index: usize) -> usize {
        (1 + OBSERVER_COUNT * self.target.shard.index as usize + observer_index)
            % self.target.cluster.client.urls().len()
    }

    /// Adds this shard's part of `subscriber_count` subscribers, of which the observers are some.
    /// The first shard adds a provisional one.
    pub fn add_subscribers(&mut self, subscriber_count: u64) {
        let shard = self.target.shard;
        let has_provisional = shard.index == 0 && subscriber_count > 0;
        if has_provisional {
            self.add_subscriber(0, None, true);
        }
        for index in shard
            .select_items(subscriber_count)
            .skip(OBSERVER_COUNT + usize::from(has_provisional))
        {
            self.add_subscriber(index as usize, None, false);
        }
    }

    fn add_subscriber(
        &mut self,
        node_index: usize,
        observer_index: Option<usize>,
        is_provisional: bool,
    ) {
        let from_epoch = Some(self.target.first_summary.epoch + 1);
        let options = SubscriptionOptions {
            from_epoch,
            is_provisional,
            ..SubscriptionOptions::default()
        };
        let mut subscription = self
            .target
            .cluster
            .client
            .with_first_node(node_index)
            .subscribe(options);
        let recorder = self.recorder.clone();
        self.tasks.spawn(async move {
            loop {
                let event = subscription
                    .read_next()
                    .await
                    .context("a subscription failed")?;
                match (event, observer_index) {
                    (SubscriptionEvent::Complete(event), Some(index)) => {
                        recorder.record_completion(index, event.summary)
                    }
                    (SubscriptionEvent::Complete(_), None) => {}
                    (SubscriptionEvent::Provisional(_), _) => {
                        recorder
                            .lock()
                            .get_counts(recorder.elapsed())
                            .provisional_results += 1
                    }
                }
            }
        });
    }

    /// Adds this shard's part of `subscriber_count` subscribers to the `selection` of the change
    /// feed, spread evenly over the nodes.
    pub fn add_change_subscribers(&mut self, subscriber_count: u64, selection: &ChangeSelection) {
        let client = &self.target.cluster.client;
        for index in self.target.shard.select_items(subscriber_count) {
            let node_index = index * client.urls().len() as u64 / subscriber_count;
            let options = SubscriptionOptions {
                changes: Some(selection.clone()),
                ..SubscriptionOptions::default()
            };
            let mut subscription = (client.with_first_node(node_index as usize)).subscribe(options);
            let recorder = self.recorder.clone();
            self.tasks.spawn(async move {
                loop {
                    let event = (subscription.read_next().await)
                        .context("a subscription to the change feed failed")?;
                    if let SubscriptionEvent::Complete(event) = event {
                        let row_count = event.changes.map_or(0, |rows| rows.len() as u64);
                        let now = recorder.elapsed();
                        (recorder.lock()).record_changes(event.summary.epoch, row_count, now);
                    }
                }
            });
        }
    }

    /// Adds this shard's part of an open-loop load of account lookups, spread over all nodes.
    pub fn add_queries(&mut self, queries_per_second: u64, duration: Duration) {
        let (shard, recorder) = (self.target.shard, self.recorder.clone());
        let workload = Arc::clone(&self.target.workload);
        let client = self
            .target
            .cluster
            .client
            .with_timeouts(QUERY_RETRY_TIMEOUT / 2, QUERY_RETRY_TIMEOUT);
        let query_count = (duration.as_secs_f64() * queries_per_second as f64) as u64;
        self.tasks.spawn(async move {
            let mut queries = JoinSet::new();
            for index in shard.select_items(query_count) {
                let scheduled_at =
                    Duration::from_secs_f64(index as f64 / queries_per_second as f64);
                sleep_until(recorder.started_at + scheduled_at).await;
                while queries.try_join_next().is_some() {}
                if queries.len() >= MAX_QUERIES_IN_FLIGHT {
                    queries.join_next().await;
                }
                let (client, recorder) = (client.with_first_node(index as usize), recorder.clone());
                let account = workload.get_queried_account(index);
                queries.spawn(async move {
                    let error = client
                        .get_account(EpochSelector::Latest, account)
                        .await
                        .err();
                    (recorder.lock()).record_query(scheduled_at, recorder.elapsed(), error);
                });
            }
            queries.join_all().await;
            Ok(())
        });
    }

    /// Adds this shard's part of `reader_count` bulk readers, spread evenly over the nodes.
    pub fn add_bulk_readers(&mut self, reader_count: u64) {
        let client =
            (self.target.cluster.client).with_timeouts(BULK_ATTEMPT_TIMEOUT, BULK_RETRY_TIMEOUT);
        for index in self.target.shard.select_items(reader_count) {
            let node_index = index * client.urls().len() as u64 / reader_count;
            let reader = BulkReader {
                index,
                client: client.with_first_node(node_index as usize),
                workload: Arc::clone(&self.target.workload),
                recorder: self.recorder.clone(),
            };
            self.tasks.spawn(reader.run());
        }
    }

    /// Waits until a task fails, and returns its error.
    pub async fn wait_for_failure(&mut self) -> anyhow::Error {
        loop {
            match self
                .tasks
                .join_next()
                .await
                .expect("the observers end only with an error")
            {
                Ok(Ok(())) => {}
                Ok(Err(error)) => return error,
                Err(error) => return error.into(),
            }
        }
    }
}

async fn poll_status(client: Client, recorder: Recorder) -> Result<()> {
    let mut timer = interval(Duration::from_secs(1));
    timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        timer.tick().await;
        let status = client.get_status().await?;
        recorder
            .lock()
            .record_checkpoint(status.checkpoint_epoch, recorder.elapsed());
    }
}
