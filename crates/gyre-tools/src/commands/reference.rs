//! `gyre reference`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use gyre_model::{Epoch, EventBatch};
use gyre_reference::Reference;

use crate::input::{
    EdgeListArgs, Table, is_standard_input, read_event_batches, read_job_settings, visit_parts,
};
use crate::output::print_json;

/// The arguments of `gyre reference`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre reference --edges edges.txt --seeds seeds.txt epoch-1.jsonl epoch-2.jsonl
  gyre reference --edges edges.txt --epoch 100 epoch-*.jsonl")]
pub struct ReferenceArgs {
    /// Events of epoch 1, 2 and so on, as JSON Lines; - is standard input
    #[arg(value_name = "EPOCH_FILE")]
    epoch_files: Vec<PathBuf>,
    /// Edge list of epoch 0: text, Parquet or a directory of part files; may be repeated
    #[arg(long, value_name = "FILE")]
    edges: Vec<PathBuf>,
    /// Seeds of epoch 0
    #[arg(long, value_name = "FILE")]
    seeds: Option<PathBuf>,
    /// Job file
    #[arg(long, value_name = "FILE")]
    job: Option<PathBuf>,
    /// Compute and print only these epochs [default: all]
    #[arg(long = "epoch", value_name = "EPOCH", value_delimiter = ',')]
    epochs: Vec<Epoch>,
    #[command(flatten)]
    edge_list: EdgeListArgs,
}

impl ReferenceArgs {
    pub(super) fn run(self) -> Result<()> {
        let paths = self
            .edges
            .iter()
            .chain(&self.seeds)
            .chain(&self.epoch_files);
        ensure!(
            paths.filter(|path| is_standard_input(path)).count() <= 1,
            "only one file can be standard input"
        );
        let file_count = self.epoch_files.len() as Epoch;
        let last_epoch = self.epochs.iter().copied().max().unwrap_or(file_count);
        ensure!(
            last_epoch <= file_count,
            "--epoch {last_epoch} exceeds the number of epoch files, {file_count}"
        );

        let settings = read_job_settings(self.job.as_deref())?;
        let mut reference = Reference::new(&settings);
        visit_parts(&self.edges, Table::open_edges, &self.edge_list, |table| {
            apply_table(&mut reference, table)
        })?;
        visit_parts(
            self.seeds.as_slice(),
            Table::open_seeds,
            &self.edge_list,
            |table| apply_table(&mut reference, table),
        )?;
        self.finish_epoch(&mut reference)?;
        for path in &self.epoch_files[..last_epoch as usize] {
            for writer in read_event_batches(path)? {
                EventBatch::new(&writer?.finish())?
                    .events()
                    .for_each(|event| reference.apply_event(&event));
            }
            self.finish_epoch(&mut reference)?;
        }
        Ok(())
    }

    fn finish_epoch(&self, reference: &mut Reference) -> Result<()> {
        let epoch = reference.finish_epoch();
        if self.epochs.is_empty() || self.epochs.contains(&epoch) {
            print_json(&reference.compute_summary())?;
        }
        Ok(())
    }
}

fn apply_table<const N: usize>(reference: &mut Reference, table: Table<N>) -> Result<()> {
    for events in table.read_events() {
        events?
            .into_iter()
            .for_each(|event| reference.apply_event(&event.into()));
    }
    Ok(())
}
