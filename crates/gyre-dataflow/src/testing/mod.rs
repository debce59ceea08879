//! In-process drivers for testing and benchmarking a job without a cluster.

mod memory;
mod seeded;
mod threaded;

use std::sync::Arc;

pub use memory::MemoryCheckpoint;
pub use seeded::TestCluster;
pub use threaded::{ThreadedCluster, ThreadedReport};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Dataflow, Grid, Job, QueryHandler, Worker, WorkerConfig, WorkerLayout};

/// Returns byte strings of which stored state has one if it holds `id`, which must be large and random.
pub fn list_id_patterns(id: u64) -> Vec<Vec<u8>> {
    // A packed column starts a value at any bit, and may subtract a small base.
    let packed_ids = (0..8).map(|shift| (u128::from(id) << shift).to_le_bytes()[2..8].to_vec());
    let other_patterns = [
        id.to_be_bytes()[..6].to_vec(),
        id.to_be_bytes()[2..].to_vec(),
        crate::codec::encode(&id)[2..].to_vec(),
        id.to_string().into(),
    ];
    packed_ids.chain(other_patterns).collect()
}

/// Returns the job that `build` describes. `build` returns the query handler, or `()` for none.
pub fn job_from_fn<F, H>(build: F) -> Arc<dyn Job>
where
    F: Fn(&Dataflow) -> H + Send + Sync + 'static,
    H: QueryHandler + 'static,
{
    struct FunctionJob<F>(F);

    impl<F, H> Job for FunctionJob<F>
    where
        F: Fn(&Dataflow) -> H + Send + Sync + 'static,
        H: QueryHandler + 'static,
    {
        fn identity(&self) -> Vec<(String, String)> {
            vec![("name".to_owned(), std::any::type_name::<F>().to_owned())]
        }

        fn build(&self, dataflow: &Dataflow) -> Box<dyn QueryHandler> {
            Box::new(self.0(dataflow))
        }
    }

    Arc::new(FunctionJob(build))
}

/// Returns a worker that runs all of `job`, one epoch at a time.
pub fn create_single_worker(job: &dyn Job) -> Worker {
    let config = WorkerConfig {
        index: 0,
        layout: Grid::new(&[1]).into(),
        seed: 0,
        max_epochs_in_flight: 1,
    };
    Worker::new(config, job)
}

/// Returns a valid layout of `job` with `base_worker_count` base workers, which `seed` selects.
///
/// Each region runs on the base group, or on up to three groups that are no wider than it.
pub fn draw_layout(job: &dyn Job, base_worker_count: usize, seed: u64) -> WorkerLayout {
    let dataflow = Dataflow::new_detached();
    job.build(&dataflow);
    let add_region = |layout: WorkerLayout, name: &String| {
        let hash = xxh3_64_with_seed(name.as_bytes(), seed) as usize;
        let (group_count, width) = (hash % 4, 1 + hash / 4 % base_worker_count);
        add_valid_region(job, layout, name, group_count, width)
    };
    let base = Grid::for_worker_count(base_worker_count).into();
    dataflow.list_region_names().iter().fold(base, add_region)
}

/// Gives the region `name` its own `group_count` groups of `width` workers. If `job` cannot run on
/// those, it gets one group, or one worker per group, or none.
pub fn add_valid_region(
    job: &dyn Job,
    layout: WorkerLayout,
    name: &str,
    group_count: usize,
    width: usize,
) -> WorkerLayout {
    let shapes = [(group_count, width), (1, width), (group_count, 1), (1, 1)];
    (shapes.into_iter().filter(|_| group_count > 0))
        .map(|(group_count, width)| layout.clone().with_region(name, group_count, width))
        .find(|candidate| Worker::check_layout(job, candidate).is_ok())
        .unwrap_or(layout)
}
