//! `gyre generate`.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use gyre_workload::Workload;

use crate::output::print_line;
use crate::parallel::{map_in_parallel, split_range};
use crate::shard::Shard;
use crate::workload_args::{StreamArgs, WorkloadArgs, parse_count};

const CHUNK_SIZE: u64 = 1 << 15;

/// The arguments of `gyre generate`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre generate --edges 5M --epochs 10 --output-dir load
  gyre reference --edges load/edges.txt --seeds load/seeds.txt load/epoch-*.jsonl
  gyre generate --edges 2B --shard 3/400 --output-dir part")]
pub struct GenerateArgs {
    /// Number of edges in the initial graph, such as 40M
    #[arg(long, value_name = "COUNT", default_value = "1M", value_parser = parse_count)]
    edges: u64,
    /// Number of epoch files
    #[arg(long, value_name = "COUNT", default_value_t = 10)]
    epochs: u32,
    /// Stream time that one epoch file covers
    #[arg(long, value_name = "DURATION", default_value = "100ms", value_parser = gyre_model::parse_duration)]
    epoch_duration: Duration,
    /// Directory for edges.txt, seeds.txt and epoch-NNNNNN.jsonl; it must be empty or absent
    #[arg(long, short, value_name = "DIR")]
    output_dir: PathBuf,
    /// Write only this part of each file
    #[arg(long, value_name = "INDEX/COUNT", default_value_t = Shard::WHOLE)]
    shard: Shard,
    #[command(flatten)]
    workload: WorkloadArgs,
    #[command(flatten)]
    stream: StreamArgs,
}

impl GenerateArgs {
    pub(super) fn run(self) -> Result<()> {
        let workload = Workload::new(
            self.stream
                .apply_to(self.workload.to_config(self.edges), self.shard.count),
        )?;
        let directory = self.output_dir.display();
        fs::create_dir_all(&self.output_dir)
            .with_context(|| format!("cannot create {directory}"))?;
        anyhow::ensure!(
            fs::read_dir(&self.output_dir)?.next().is_none(),
            "--output-dir {directory} must be empty"
        );

        let seeds = workload
            .seeds()
            .filter(|_| self.shard.index == 0)
            .map(|seed| format!("{seed}\n"));
        self.write_file(
            "seeds.txt",
            [seeds.collect::<String>().into_bytes()].into_iter(),
        )?;
        let chunks = (0..).zip(split_range(0..workload.initial_edge_count(), CHUNK_SIZE));
        let edge_text = map_in_parallel(
            chunks.filter(|(index, _)| self.shard.owns(*index)),
            |(_, chunk)| {
                let (mut text, mut digits) = (Vec::new(), itoa::Buffer::new());
                for (source, target) in chunk.map(|index| workload.get_initial_edge(index)) {
                    for (id, terminator) in [(source, b' '), (target, b'\n')] {
                        text.extend_from_slice(digits.format(id).as_bytes());
                        text.push(terminator);
                    }
                }
                text
            },
        );
        self.write_file("edges.txt", edge_text)?;

        let streams: Vec<_> = self
            .shard
            .select_items(workload.stream_count())
            .map(|index| workload.build_stream(index))
            .collect();
        for epoch in 1..=self.epochs {
            let chunks = streams.iter().flat_map(|stream| {
                let [start, end] = [epoch - 1, epoch]
                    .map(|epoch| stream.count_due_events(self.epoch_duration * epoch));
                split_range(start..end, CHUNK_SIZE).map(move |chunk| (stream, chunk))
            });
            let event_text = map_in_parallel(chunks, |(stream, chunk)| {
                let mut text = Vec::new();
                chunk.for_each(|index| stream.get_event(index).write_json_line(&mut text));
                text
            });
            self.write_file(&format!("epoch-{epoch:06}.jsonl"), event_text)?;
        }
        Ok(print_line(format!(
            "wrote edges.txt, seeds.txt and {} epoch files to {directory}",
            self.epochs
        ))?)
    }

    fn write_file(&self, name: &str, mut chunks: impl Iterator<Item = Vec<u8>>) -> Result<()> {
        let path = self.output_dir.join(name);
        File::create(&path)
            .and_then(|mut file| chunks.try_for_each(|chunk| file.write_all(&chunk)))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
