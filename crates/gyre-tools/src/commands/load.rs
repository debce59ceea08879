//! `gyre load`.

mod plan;
mod sorter;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use gyre_model::GraphEvent;
use gyre_workload::{Workload, WorkloadConfig};
use xxhash_rust::xxh3::xxh3_64;

use self::plan::LoadPlan;
use self::sorter::{RUN_EVENTS, sort_in_runs};
use crate::activation::activate_new_cluster;
use crate::connection::{ClusterClients, ConnectionArgs};
use crate::input::{EdgeListArgs, OpenTable, PartList, Table, is_standard_input};
use crate::output::{format_counts, ignore_closed_pipe, print_report};
use crate::parallel::{map_in_parallel, run_blocking, split_range};
use crate::shard::Shard;
use crate::upload::{Upload, UploadTotals, encode_graph_events};
use crate::workload_args::{WorkloadArgs, parse_count};

const GENERATED_EDGES_PER_BATCH: u64 = 1 << 15;
/// Keeps several batches in flight per shard, and the shards' parts about equal.
const MIN_PRODUCERS_PER_SHARD: u64 = 4;
/// A producer has one batch in flight. The megabytes of a sorted one cross up to three links in turn, so
/// fewer producers would leave those idle.
const MIN_INITIAL_PRODUCERS_PER_PARTITION: u64 = 3;

/// The arguments of `gyre load`.
#[derive(clap::Args)]
#[command(
    group = clap::ArgGroup::new("action").args(["files", "seeds", "generate", "finish"]).multiple(true).required(true),
    after_help = "Examples:
  gyre load follows.csv                                  # into a running cluster
  gyre load follows/ more.parquet                        # part files and Parquet
  gyre load --initial edges.txt.gz --seeds seeds.txt --finish
  gyre load --initial --generate 2B --shard 3/400        # on each of 400 machines
  gyre load --finish                                     # once, afterwards"
)]
pub struct LoadArgs {
    /// Edge lists: text, Parquet, directories of part files, or - for standard input
    #[arg(value_name = "FILE")]
    files: Vec<PathBuf>,
    /// File or directory with one seed id per row
    #[arg(long, value_name = "FILE")]
    seeds: Option<PathBuf>,
    /// Load the synthetic graph with this many edges, and its seeds, without a file
    #[arg(long, value_name = "EDGES", value_parser = parse_count, conflicts_with_all = ["files", "seeds"])]
    generate: Option<u64>,
    /// Add to epoch 0, which must be open; the same command resumes an interrupted load
    #[arg(long)]
    initial: bool,
    /// Seal epoch 0 and wait until it is complete
    #[arg(long)]
    finish: bool,
    /// Load only this part of the input, which every shard reads alike
    #[arg(long, value_name = "INDEX/COUNT", default_value_t = Shard::WHOLE)]
    shard: Shard,
    /// Prefix of the producer names; a repeated command with the same one resumes
    #[arg(long, value_name = "NAME")]
    producer: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    edge_list: EdgeListArgs,
    #[command(flatten)]
    workload: WorkloadArgs,
    #[command(flatten)]
    connection: ConnectionArgs,
}

impl LoadArgs {
    pub(super) async fn run(self) -> Result<()> {
        ensure!(
            !self.finish || self.shard.count == 1,
            "--finish would cut off the other shards; run `gyre load --finish` after all have ended",
        );
        let is_initial = self.initial || self.finish;
        let loader = Loader {
            cluster: self.connection.wait_for_cluster().await?,
            name_prefix: (self.producer).or_else(|| is_initial.then(|| "initial".to_owned())),
            is_initial,
            shard: self.shard,
            prints_columns: !self.json,
        };
        if is_initial {
            activate_new_cluster(&self.connection, &loader.cluster.client).await?;
        }
        if self.generate.is_some() || !self.files.is_empty() || self.seeds.is_some() {
            let totals = match self.generate {
                Some(edge_count) => {
                    loader
                        .load_generated(self.workload.to_config(edge_count))
                        .await?
                }
                None => {
                    loader
                        .load_files(&self.files, self.seeds.as_deref(), self.edge_list)
                        .await?
                }
            };
            print_report(self.json, &totals, totals).or_else(ignore_closed_pipe)?;
        }
        if self.finish {
            loader.cluster.client.seal_epoch(0).await?;
            let summary = loader.cluster.client.wait_for_summary(0.into()).await?;
            let text = format!("epoch 0 is complete: {}", format_counts(&summary));
            print_report(self.json, &summary, text)?;
        }
        Ok(())
    }
}

/// Adds an edge list and a seeds file to epoch 0, without sealing it. A repeated call resumes.
///
/// # Errors
///
/// Returns an error if a file is invalid or the cluster at `urls` does not save it.
pub async fn load_initial(
    urls: &[String],
    edges: &[PathBuf],
    seeds: Option<&Path>,
    args: EdgeListArgs,
) -> Result<()> {
    let loader = Loader::for_local_cluster(urls).await?;
    loader.load_files(edges, seeds, args).await.map(drop)
}

/// Spreads batches over all partitions: batch `b` belongs to producer `b` modulo the producer
/// count, and each producer to one shard. In an initial load, a shard sorts its batches into new ones.
pub(crate) struct Loader {
    cluster: ClusterClients,
    /// Without it, the producers are temporary.
    name_prefix: Option<String>,
    is_initial: bool,
    shard: Shard,
    prints_columns: bool,
}

impl Loader {
    pub async fn for_local_cluster(urls: &[String]) -> Result<Self> {
        let cluster = ClusterClients::connect_locally(urls).await?;
        Ok(Self {
            cluster,
            name_prefix: Some("initial".to_owned()),
            is_initial: true,
            shard: Shard::WHOLE,
            prints_columns: true,
        })
    }

    pub async fn load_generated(&self, config: WorkloadConfig) -> Result<UploadTotals> {
        let fingerprint = xxh3_64(&serde_json::to_vec(&config)?);
        let workload = Workload::new(config)?;
        let edge_count = workload.initial_edge_count();
        let is_selected = self.build_batch_filter();
        let chunks = || (0..).zip(split_range(0..edge_count, GENERATED_EDGES_PER_BATCH));
        let event_count = chunks()
            .filter(|(index, _)| is_selected(*index))
            .map(|(_, chunk)| chunk.end - chunk.start)
            .sum();
        let batches = map_in_parallel(
            chunks().filter(move |(index, _)| is_selected(*index)),
            move |(index, chunk)| {
                let edges = chunk.map(|edge_index| workload.get_initial_edge(edge_index));
                let follows = edges.map(|(source, target)| GraphEvent::Follow { source, target });
                let seeds = workload
                    .seeds()
                    .filter(|_| index == 0)
                    .map(|source| GraphEvent::AddSeed { source });
                Ok((index, follows.chain(seeds).collect()))
            },
        );
        self.upload(
            &format!("generated-{fingerprint:016x}"),
            event_count,
            batches,
        )
        .await
    }

    async fn load_files(
        &self,
        edges: &[PathBuf],
        seeds: Option<&Path>,
        args: EdgeListArgs,
    ) -> Result<UploadTotals> {
        let seeds = Vec::from_iter(seeds.map(Path::to_owned));
        let paths = edges.iter().chain(&seeds);
        ensure!(
            paths.filter(|path| is_standard_input(path)).count() <= 1,
            "only one of the edge lists and --seeds can be standard input",
        );
        let seeds = self
            .plan_load(seeds, Table::open_seeds, args.clone())
            .await?;
        let edges = self
            .plan_load(edges.to_vec(), Table::open_edges, args)
            .await?;
        let mut totals = self.upload_files("edges", edges).await?;
        totals.add(self.upload_files("seeds", seeds).await?);
        Ok(totals)
    }

    /// Makes a first pass over `paths`, which finds invalid rows before anything is saved.
    async fn plan_load<const N: usize>(
        &self,
        paths: Vec<PathBuf>,
        open_table: OpenTable<N>,
        args: EdgeListArgs,
    ) -> Result<LoadPlan<N>> {
        let prints_columns = self.prints_columns;
        run_blocking(move || {
            let mut list = PartList::open(&paths, open_table, &args)?;
            let plan = LoadPlan::new(std::mem::take(&mut list.parts))?;
            if prints_columns {
                list.print_columns();
            }
            list.print_warnings();
            Ok(plan)
        })
        .await
    }

    async fn upload_files<const N: usize>(
        &self,
        kind: &str,
        plan: LoadPlan<N>,
    ) -> Result<UploadTotals> {
        let Some(fingerprint) = plan.compute_fingerprint() else {
            return Ok(UploadTotals::default());
        };
        let name = format!("{kind}-{fingerprint:016x}");
        let is_selected = self.build_batch_filter();
        let event_count = plan.count_events(is_selected);
        self.upload(&name, event_count, plan.read_batches(is_selected))
            .await
    }

    /// Sends this shard's `batches`, each with its index in the whole input.
    async fn upload(
        &self,
        input_name: &str,
        event_count: u64,
        batches: impl Iterator<Item = Result<(u64, Vec<GraphEvent>)>> + Send + 'static,
    ) -> Result<UploadTotals> {
        let producer_count = self.count_producers();
        // The sorted batches of a producer depend on all input of its shard.
        let group_name = self
            .name_prefix
            .as_ref()
            .map(|prefix| match self.is_initial {
                true => format!(
                    "{prefix}-{input_name}-{producer_count}-sorted-{}",
                    self.shard.count
                ),
                false => format!("{prefix}-{input_name}-{producer_count}"),
            });
        let indexes = self.shard.select_items(producer_count);
        let producers = try_join_all(
            indexes
                .clone()
                .map(|index| self.cluster.open_producer(group_name.as_deref(), index)),
        )
        .await?;
        let upload = Upload {
            producers: indexes.clone().zip(producers).collect(),
            is_initial: self.is_initial,
            has_cursors: false,
            event_count: Some(event_count),
        };
        if self.is_initial {
            let blocks = batches.map(|batch| batch.map(|(_, events)| events));
            let batches = sort_in_runs(blocks, RUN_EVENTS).zip(indexes.cycle());
            return upload
                .run(batches.map(|(batch, index)| Ok((index, batch?))))
                .await;
        }
        let encode_batch =
            move |(index, events)| (index % producer_count, encode_graph_events(events));
        upload
            .run(batches.map(move |batch| batch.map(encode_batch)))
            .await
    }

    fn count_producers(&self) -> u64 {
        let partition_count = self.cluster.partition_count();
        let initial_count =
            u64::from(self.is_initial) * MIN_INITIAL_PRODUCERS_PER_PARTITION * partition_count;
        ((MIN_PRODUCERS_PER_SHARD * self.shard.count).max(initial_count))
            .next_multiple_of(partition_count)
    }

    fn build_batch_filter(&self) -> impl Fn(u64) -> bool + Copy + Send + use<> {
        let (shard, producer_count) = (self.shard, self.count_producers());
        move |batch_index| shard.owns(batch_index % producer_count)
    }
}
