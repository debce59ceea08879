//! A job with a configurable amount of incompressible state.
//!
//! Each worker holds an array of pages. In every epoch it overwrites pseudorandom pages of all
//! workers, and the job outputs the sum of all page hashes. A restore computes that sum from the
//! restored bytes, so one wrong byte changes every later output.

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, Iteration, Job, Operator, Output, QueryHandler,
    StateWriter, codec,
};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The bytes of one record of state.
pub const PAGE_LENGTH: usize = 1000;

/// The pages per checkpoint table, whose changes must stay under 4 GiB.
const PAGES_PER_TABLE: u32 = 1 << 18;

type Page = [u8; PAGE_LENGTH];

/// Replaces a page with the bytes generated from `seed`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Update {
    worker: usize,
    page_index: u32,
    seed: u64,
}

impl Update {
    fn generate_page(&self) -> Page {
        let mut page = [0; PAGE_LENGTH];
        SmallRng::seed_from_u64(self.seed).fill_bytes(&mut page);
        page
    }
}

fn hash_page(page_index: u32, page: &[u8]) -> u64 {
    xxh3_64_with_seed(page, page_index.into())
}

/// The job's parameters.
#[derive(Clone, Copy, Debug)]
pub struct PageJob {
    pub worker_count: usize,
    pub pages_per_worker: u32,
    pub updates_per_epoch: u32,
}

impl PageJob {
    /// Returns the updates that fill the pages of `worker` in epoch 0.
    fn generate_initial_updates(self, worker: usize) -> impl Iterator<Item = Update> {
        (0..self.pages_per_worker).map(move |page_index| Update {
            worker,
            page_index,
            seed: (worker as u64) << 32 | u64::from(page_index),
        })
    }

    /// Returns the updates that `sender` makes in `epoch`.
    fn generate_updates(self, sender: usize, epoch: Epoch) -> impl Iterator<Item = Update> {
        let mut random = SmallRng::seed_from_u64(epoch << 16 | sender as u64);
        (0..self.updates_per_epoch).map(move |_| Update {
            worker: random.random_range(0..self.worker_count),
            page_index: random.random_range(0..self.pages_per_worker),
            seed: random.random(),
        })
    }

    /// Returns the output of each epoch, computed without a dataflow or a checkpoint.
    pub fn compute_outputs(self) -> impl Iterator<Item = u64> {
        let mut hashes = vec![vec![0; self.pages_per_worker as usize]; self.worker_count];
        let mut digest = 0_u64;
        (0..).map(move |epoch| {
            let filled_workers = 0..if epoch == 0 { self.worker_count } else { 0 };
            let initial = filled_workers.flat_map(|worker| self.generate_initial_updates(worker));
            let updates =
                (0..self.worker_count).flat_map(|sender| self.generate_updates(sender, epoch));
            for update in initial.chain(updates) {
                let hash = hash_page(update.page_index, &update.generate_page());
                let previous =
                    std::mem::replace(&mut hashes[update.worker][update.page_index as usize], hash);
                digest = digest.wrapping_add(hash).wrapping_sub(previous);
            }
            digest
        })
    }
}

impl Job for PageJob {
    fn identity(&self) -> Vec<(String, String)> {
        vec![("job".to_owned(), format!("{self:?}"))]
    }

    fn build(&self, dataflow: &Dataflow) -> Box<dyn QueryHandler> {
        dataflow.declare_lossless_crate(env!("CARGO_CRATE_NAME"));
        let (job, worker) = (*self, dataflow.worker_index());
        let mut builder = dataflow.root().new_operator("generate");
        let (output, updates) = builder.new_output();
        builder.run_every_epoch();
        builder.build(move |context: &mut Context| {
            job.generate_updates(worker, context.epoch())
                .for_each(|update| output.send(update));
        });

        let mut builder = dataflow.root().new_operator("pages");
        let updates = builder.new_input(&updates.send_to(|update: &Update| update.worker));
        let (digests, stream) = builder.new_output();
        builder.run_every_epoch();
        let pages = Vec::with_capacity(job.pages_per_worker as usize);
        builder.build(Pages {
            job,
            worker,
            updates,
            digests,
            pages,
            dirty_indexes: Vec::new(),
            digest: 0,
        });

        let total = stream.gather(|sum: &mut u64, digest| *sum = sum.wrapping_add(digest));
        dataflow.output(&total.map(|digest| codec::encode(&digest)));
        Box::new(())
    }
}

struct Pages {
    job: PageJob,
    worker: usize,
    updates: Input<Update>,
    digests: Output<u64>,
    pages: Vec<Page>,
    dirty_indexes: Vec<u32>,
    digest: u64,
}

impl Pages {
    /// Overwrites the page at `page_index`, or appends it if that is the next index.
    fn set_page(&mut self, page_index: u32, page: Page) {
        self.digest = self.digest.wrapping_add(hash_page(page_index, &page));
        if let Some(previous) = self.pages.get_mut(page_index as usize) {
            self.digest = self.digest.wrapping_sub(hash_page(page_index, previous));
            *previous = page;
        } else {
            self.pages.push(page);
        }
    }
}

impl Operator for Pages {
    fn run(&mut self, context: &mut Context) {
        let initial =
            (context.epoch() == 0).then(|| self.job.generate_initial_updates(self.worker));
        for update in initial
            .into_iter()
            .flatten()
            .chain(self.updates.take(context))
        {
            self.set_page(update.page_index, update.generate_page());
            self.dirty_indexes.push(update.page_index);
        }
        self.digests.send(self.digest);
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        for page_index in std::mem::take(&mut self.dirty_indexes) {
            let table = writer.table((page_index / PAGES_PER_TABLE) as u8);
            table.put(&page_index.to_be_bytes(), &self.pages[page_index as usize]);
        }
    }

    fn restore(
        &mut self,
        _: Iteration,
        _: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let page_index = u32::from_be_bytes(key.try_into().map_err(DecodeError::new)?);
        self.set_page(page_index, value.try_into().map_err(DecodeError::new)?);
        Ok(())
    }
}
