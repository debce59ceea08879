//! A small job whose every output depends on all earlier input, and its expected outputs.

use std::collections::BTreeMap;

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, Iteration, Job, Operator, Output, QueryError,
    QueryHandler, StateMap, StateWriter, codec,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// A key and the value that replaces its previous one. An empty value deletes the key.
pub type Update = (u64, Vec<u8>);

/// The shape of the generated input.
#[derive(Clone, Copy)]
pub struct Workload {
    pub key_count: u64,
    pub updates_per_epoch: usize,
    pub max_value_length: usize,
}

impl Workload {
    /// Returns the input of `worker` in `epoch`.
    pub fn generate_updates(self, worker: usize, epoch: Epoch) -> Vec<Update> {
        let mut random = SmallRng::seed_from_u64(epoch << 16 | worker as u64);
        let generate_update = |_| {
            let length = random.random_range(0..=self.max_value_length);
            (
                random.random_range(0..self.key_count),
                vec![random.random(); length],
            )
        };
        (0..self.updates_per_epoch).map(generate_update).collect()
    }

    /// Returns the outputs of the first `epoch_count` epochs, computed without the dataflow.
    pub fn compute_outputs(self, worker_count: usize, epoch_count: Epoch) -> Vec<u64> {
        let mut values = BTreeMap::new();
        let compute_output = |epoch| {
            let updates = (0..worker_count).flat_map(|worker| self.generate_updates(worker, epoch));
            updates
                .map(|(key, value)| weigh(key, &values.insert(key, value).unwrap_or_default()))
                .sum()
        };
        (0..epoch_count).map(compute_output).collect()
    }
}

fn weigh(key: u64, value: &[u8]) -> u64 {
    (key + 1) * value.iter().map(|&byte| u64::from(byte) + 1).sum::<u64>()
}

/// Stores values by key, and outputs a weighted sum of the values that each epoch replaces.
#[derive(Clone, Copy)]
pub struct ReplaceJob {
    /// Added to each worker's sum, to make instances differ.
    pub bias: u64,
    pub fault: Option<Fault>,
}

/// The first epoch in which the faults of epochs and checkpoints occur.
pub const FAULT_EPOCH: Epoch = 8;

/// A call in which the job's code fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Build,
    UnreadInput,
    Retirement,
    /// Like `Retirement`, followed by a panic of the operator's destructor.
    Destructor,
    Checkpoint,
    DeferredChange,
    RestoreError,
    RestorePanic,
    Query,
}

struct Replace {
    bias: u64,
    fault: Option<Fault>,
    updates: Input<Update>,
    weights: Output<u64>,
    values: StateMap<u64, Vec<u8>>,
}

impl Operator for Replace {
    fn run(&mut self, context: &mut Context) {
        if self.fault == Some(Fault::UnreadInput) && context.epoch() >= FAULT_EPOCH {
            return;
        }
        let mut sum = self.bias;
        for (key, value) in self.updates.take(context) {
            let previous = if value.is_empty() {
                self.values.remove(&key)
            } else {
                self.values.insert(key, value)
            };
            sum += weigh(key, &previous.unwrap_or_default());
        }
        self.weights.send(sum);
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        self.values.checkpoint(writer.table(0));
        match self.fault.filter(|_| writer.epoch() >= FAULT_EPOCH) {
            Some(Fault::Checkpoint) => panic!("injected fault"),
            Some(Fault::DeferredChange) => writer.table(0).defer(|_| panic!("injected fault")),
            _ => {}
        }
    }

    fn retire_epoch(&mut self, epoch: Epoch) {
        let is_faulty = matches!(self.fault, Some(Fault::Retirement | Fault::Destructor));
        assert!(!is_faulty || epoch < FAULT_EPOCH, "injected fault");
    }

    fn restore(
        &mut self,
        _: Iteration,
        _: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        match self.fault {
            Some(Fault::RestoreError) => Err(DecodeError::new("injected fault")),
            Some(Fault::RestorePanic) => panic!("injected fault"),
            _ => self.values.restore(key, value),
        }
    }
}

impl Drop for Replace {
    fn drop(&mut self) {
        let is_faulty = self.fault == Some(Fault::Destructor) && !std::thread::panicking();
        assert!(!is_faulty, "injected fault");
    }
}

/// Replies with the request.
struct Echo(Option<Fault>);

impl QueryHandler for Echo {
    fn answer(&mut self, _: Option<Epoch>, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        assert!(self.0 != Some(Fault::Query), "injected fault");
        Ok(request.to_vec())
    }
}

impl Job for ReplaceJob {
    fn identity(&self) -> Vec<(String, String)> {
        Vec::new()
    }

    fn build(&self, dataflow: &Dataflow) -> Box<dyn QueryHandler> {
        assert!(self.fault != Some(Fault::Build), "injected fault");
        let input = dataflow.input();
        let updates = input.flat_map(|batch| codec::decode::<Vec<Update>>(&batch.payload).unwrap());
        let mut builder = dataflow.root().new_operator("replace");
        let updates = builder.new_input(&updates.exchange(|(key, _)| *key));
        let (weights, stream) = builder.new_output();
        builder.run_every_epoch();
        builder.build(Replace {
            bias: self.bias,
            fault: self.fault,
            updates,
            weights,
            values: StateMap::default(),
        });
        dataflow.output(
            &stream
                .gather(|sum, weight| *sum += weight)
                .map(|sum| codec::encode(&sum)),
        );
        Box::new(Echo(self.fault))
    }
}
