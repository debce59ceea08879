//! In-process drivers for testing and benchmarking a job without a cluster.

mod memory;
mod seeded;
mod threaded;

use std::sync::Arc;

pub use memory::MemoryCheckpoint;
pub use seeded::TestCluster;
pub use threaded::{ThreadedCluster, ThreadedReport};

use crate::{Dataflow, Job, QueryHandler};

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
