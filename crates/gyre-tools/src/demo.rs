//! The synthetic graph, the live load and the bot rings of `gyre up --demo`.

use std::time::Duration;

use anyhow::Result;
use gyre_client::{Client, EventBatch};
use gyre_model::{AccountId, Event, mix};
use gyre_workload::{Workload, WorkloadConfig};
use tokio::time::{Instant, sleep_until};

use crate::bench::send_stream_forever;
use crate::commands::load::Loader;
use crate::connection::ClusterClients;

/// The producer of the bot rings. It also marks a cluster as the demo's.
const RING_PRODUCER: &str = "demo-bot-rings";

const EDGE_COUNT: u64 = 1_000_000;
const BATCH_INTERVAL: Duration = Duration::from_millis(50);

/// A ring gains one bot per step, and the next ring begins two minutes after it.
const RING_STEP_INTERVAL: Duration = Duration::from_millis(100);
const STEPS_PER_RING: u64 = 1200;
const MAX_STEPS_PER_BATCH: u64 = 50;
const RING_COUNT: u64 = 10;
const RING_SIZE: u64 = 200;
const FIRST_BOT: AccountId = 7_000_000;

/// The earlier bots, and the seeds, that a new bot follows.
const FOLLOWS_PER_BOT: u64 = 8;

/// Adds the demo's graph and seeds to epoch 0, without sealing it. A repeated call resumes.
///
/// # Errors
///
/// Returns an error if the cluster at `urls` does not save them.
pub async fn load_demo_graph(urls: &[String]) -> Result<()> {
    let loader = Loader::for_local_cluster(urls).await?;
    (loader.load_generated(WorkloadConfig::standard(EDGE_COUNT))).await?;
    let cluster = ClusterClients::connect_locally(urls).await?;
    cluster.client.register_producer(RING_PRODUCER).await?;
    Ok(())
}

/// Returns whether the cluster of `client` was created by [`load_demo_graph`].
///
/// # Errors
///
/// Returns an error if the cluster does not answer.
pub async fn is_demo_cluster(client: &Client) -> Result<bool> {
    let producers = client.list_producers(RING_PRODUCER).await?;
    Ok(producers
        .iter()
        .any(|producer| producer.name == RING_PRODUCER))
}

/// Sends the standard stream of the demo's graph and grows the bot rings, continuing where an earlier call stopped.
///
/// # Errors
///
/// Returns only with a permanent error; it outlasts any outage.
pub async fn run_demo_load(urls: &[String]) -> Result<()> {
    let workload = Workload::new(WorkloadConfig::standard(EDGE_COUNT))?;
    let cluster = ClusterClients::connect_locally(urls).await?;
    tokio::select! {
        result = send_stream_forever(&cluster, &workload, BATCH_INTERVAL) => result,
        result = send_ring_steps(&cluster, &workload) => result,
    }
}

async fn send_ring_steps(cluster: &ClusterClients, workload: &Workload) -> Result<()> {
    let client = (cluster.client).with_timeouts(Duration::from_secs(2), Duration::MAX);
    let mut producer = client.open_producer(RING_PRODUCER).await?;
    let mut next_step = producer.cursor().map_or(Ok(0), str::parse)?;
    let mut sent_at = Instant::now();
    loop {
        sleep_until(sent_at + RING_STEP_INTERVAL).await;
        // A slow cluster gets several steps per batch, so that the rings keep their pace.
        let step_count = sent_at.elapsed().div_duration_f64(RING_STEP_INTERVAL) as u64;
        let steps = next_step..next_step + step_count.clamp(1, MAX_STEPS_PER_BATCH);
        (next_step, sent_at) = (steps.end, Instant::now());
        let events = Vec::from_iter(steps.flat_map(|step| generate_ring_step(workload, step)));
        let mut batch = EventBatch::from_events(&events)?;
        batch.cursor = Some(next_step.to_string());
        producer.send(&batch).await?;
    }
}

/// Returns the events of `step`: a message of a bot in each ring, and a new bot while a ring grows.
fn generate_ring_step(workload: &Workload, step: u64) -> Vec<Event> {
    let (mut events, seeds) = (Vec::new(), Vec::from_iter(workload.seeds()));
    for ring in 0..RING_COUNT.min(step / STEPS_PER_RING + 1) {
        let (first_bot, age) = (FIRST_BOT + 1000 * ring, step - ring * STEPS_PER_RING);
        let source = first_bot + age % RING_SIZE;
        let topics = vec![
            "free-followers".to_owned(),
            format!("giveaway-{}", mix(step) % 3),
        ];
        events.push(Event::Message { source, topics });
        if age >= RING_SIZE {
            continue;
        }
        let mut push_follow = |source, target| events.push(Event::Follow { source, target });
        for number in 0..FOLLOWS_PER_BOT {
            let random = mix(mix(source) ^ number);
            let other_bot = first_bot + random % age.max(1);
            push_follow(source, other_bot);
            push_follow(other_bot, source);
            // An account with little rank would match the guide's view, and be deleted with the ring.
            push_follow(source, seeds[(random >> 32) as usize % seeds.len()]);
        }
        // These followers join the ring to the giant community.
        if (10..13).contains(&age) {
            push_follow(workload.get_queried_account(source), source);
        }
    }
    events
}
