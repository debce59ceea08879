//! A job that is written directly on the dataflow API, and that an application can extend.

use std::any::Any;
use std::sync::Arc;

use gyre_dataflow::{Dataflow, DecodeError, Epoch, Job, QueryHandler, Stream};
use gyre_model::JobSettings;

/// Creates a [`BaseJob`] from the content of the job file.
pub type BaseFactory = fn(&JobSettings) -> Arc<dyn BaseJob>;

/// A job with its own events, summary and queries, to which an application adds named results.
pub trait BaseJob: Send + Sync {
    /// Returns the job without any named results.
    fn as_job(&self) -> &dyn Job;

    /// Builds the operators of that job, without an output.
    fn build_operators(&self, dataflow: &Dataflow) -> BaseOperators;

    /// Like [`Job::resume_from_snapshot`]. `first_exact_epoch` precedes the application's window.
    fn resume(
        &self,
        epoch: Epoch,
        stored_output: &[u8],
        stored_identity: &[(String, String)],
        first_exact_epoch: Epoch,
    ) -> Result<Arc<dyn BaseJob>, DecodeError>;
}

/// What one worker's operators of a [`BaseJob`] provide.
pub struct BaseOperators {
    /// The start of each epoch's output, on worker 0.
    pub summaries: Stream<Vec<u8>>,
    /// Answers the requests that do not end with the byte 255.
    pub handler: Box<dyn QueryHandler>,
    /// What [`JobBuilder::take_base_streams`](crate::JobBuilder::take_base_streams) returns.
    pub streams: Box<dyn Any>,
}
