//! The example programs on worker threads of the Gyre runtime.

// The examples import the collections through `gyre`, which this benchmark does not need.
extern crate self as gyre;

#[path = "../../../../crates/gyre-examples/src/shortest_paths.rs"]
mod shortest_paths;
#[path = "../../../../crates/gyre-examples/src/strong_components.rs"]
mod strong_components;

use clap::Parser;
use collections_benchmark::{
    Arguments, Driver, Input, Program, generate_input, hash_update, print_report, time_epochs,
};
use gyre_collections::testing::encode_input;
use gyre_collections::{Arrangement, Collection, Keyed, Time};
use gyre_dataflow::testing::{ThreadedCluster, job_from_fn};
use gyre_dataflow::{Context, Dataflow, Grid, InputBatch, codec};
use gyre_model::text_format::AccountId;

use crate::shortest_paths::compute_distances;
use crate::strong_components::compute_components;

#[derive(Parser)]
struct GyreArguments {
    #[command(flatten)]
    arguments: Arguments,
    /// Encodes a checkpoint every so many epochs, and discards it.
    #[arg(long)]
    checkpoint_interval: Option<usize>,
}

struct GyreDriver {
    cluster: ThreadedCluster,
    checkpoint_interval: Option<usize>,
    epochs: Vec<Vec<Vec<InputBatch>>>,
    digests: Vec<u64>,
}

impl Driver for GyreDriver {
    fn push_epoch(&mut self, epoch: usize) {
        let is_checkpoint = (self.checkpoint_interval).is_some_and(|it| epoch.is_multiple_of(it));
        (self.cluster).push_epoch(std::mem::take(&mut self.epochs[epoch]), is_checkpoint);
    }

    fn wait_for_epoch(&mut self, _: usize) {
        let output = self.cluster.wait_for_output();
        // An epoch without updates has an empty output.
        self.digests.push(codec::decode(&output).unwrap_or(0));
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let GyreArguments {
        arguments,
        checkpoint_interval,
    } = GyreArguments::parse();
    let Input { sources, epochs } = generate_input(&arguments)?;
    let job = job_from_fn(move |dataflow| build_program(dataflow, arguments.program, &sources));
    let mut driver = GyreDriver {
        cluster: ThreadedCluster::new(job, Grid::new(&[arguments.workers]), 1),
        checkpoint_interval,
        epochs: (epochs.into_iter())
            .map(|updates| encode_input(&updates, arguments.workers))
            .collect(),
        digests: Vec::new(),
    };
    driver.cluster.enable_spinning();
    // Like the peer, every worker has built its graph before the clock starts.
    driver.cluster.collect_reports();
    print_report(time_epochs(&mut driver, &arguments), &driver.digests);
    Ok(())
}

fn build_program(dataflow: &Dataflow, program: Program, sources: &[u64]) {
    let edges = Collection::new(&dataflow.input().flat_map(|batch| {
        codec::decode::<Vec<((AccountId, AccountId), i64)>>(&batch.payload)
            .expect("encode_input wrote the batch")
    }));
    let result = match program {
        Program::ShortestPaths => compute_distances(&edges, &create_constant(dataflow, sources))
            .map(|(account, distance)| (account.0, distance.into())),
        Program::StrongComponents => {
            compute_components(&edges).map(|(account, label)| (account.0, label.0))
        }
    };
    let digests = result.updates().map_batch(|updates| {
        let terms = updates.into_iter().map(|(it, diff)| hash_update(it, diff));
        vec![terms.fold(0, u64::wrapping_add)]
    });
    let digest = digests.gather(|sum, term| *sum = sum.wrapping_add(term));
    dataflow.output(&digest.map(|digest| codec::encode(&digest)));
}

/// Returns the collection to which worker 0 adds `records` in epoch 0.
fn create_constant(dataflow: &Dataflow, records: &[u64]) -> Collection<AccountId> {
    let mut updates: Vec<_> = records
        .iter()
        .map(|&record| (AccountId(record), 1))
        .collect();
    updates.retain(|_| dataflow.worker_index() == 0);
    let mut builder = dataflow.root().new_operator("constant");
    let (output, stream) = builder.new_output();
    builder.run_every_epoch();
    builder.build(move |_: &mut Context| output.send_all(std::mem::take(&mut updates)));
    Collection::new(&stream)
}
