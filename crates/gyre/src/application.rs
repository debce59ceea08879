//! The jobs that a binary can pass to [`run`](crate::run).

use std::ops::Deref;

use serde::de::DeserializeOwned;

use crate::social::define_social_job;
use crate::{JobBuilder, Social, Stream};

/// A job: an event type, and the dataflow that computes named results from the events.
///
/// The `build` function runs once on every worker, and again whenever a worker is restored. It must
/// create the same operators each time, and they must be deterministic: no clock, no random numbers,
/// no I/O, and no output in the order of a hash table.
///
/// ```
/// use gyre::Stream;
/// use gyre::testing::TestJob;
/// use gyre::{Application, JobBuilder, upsert};
///
/// #[derive(Clone, serde::Serialize, serde::Deserialize)]
/// struct Reading {
///     sensor: u32,
///     celsius: i32,
/// }
///
/// fn build(readings: Stream<Reading>, job: &mut JobBuilder) {
///     let latest = upsert(&readings.map(|reading| (reading.sensor, Some(reading.celsius))));
///     job.publish("temperature", latest);
/// }
///
/// let mut job = TestJob::new(Application::new("sensors", build));
/// let first = job.push_epoch([Reading { sensor: 7, celsius: 20 }]);
/// let second = job.push_epoch([Reading { sensor: 7, celsius: 23 }]);
/// assert_eq!(job.get_rows("temperature", first), [(7, 20)]);
/// assert_eq!(job.get_rows("temperature", second), [(7, 23)]);
/// ```
#[derive(Clone)]
pub struct Application(gyre_job::Application);

impl Application {
    /// Defines the job `name`, whose events are JSON lines that deserialize as `E`.
    ///
    /// Each worker's stream has the events of its log partitions, in the order they apply. A
    /// batch with a line that is not an `E` is refused, so `build` sees only valid events.
    pub fn new<E: DeserializeOwned + Clone + 'static>(
        name: &str,
        build: impl Fn(Stream<E>, &mut JobBuilder) + Send + Sync + 'static,
    ) -> Self {
        Self(gyre_job::Application::new(name, build))
    }

    /// Defines the job `name`, which has the social job's events, results, routes and commands, and
    /// the results that `build` adds.
    ///
    /// ```
    /// use gyre::testing::TestJob;
    /// use gyre::{AccountId, Application};
    /// use serde_json::json;
    ///
    /// let application = Application::extend_social("followers", |social, job| {
    ///     let reversed = social.follows().map(|((source, target), count)| ((target, source), count));
    ///     job.publish("followers", reversed);
    /// });
    ///
    /// let mut job = TestJob::new(application);
    /// let epoch = job.push_epoch([json!({"type": "follow", "source": 1, "target": 2})]);
    /// assert_eq!(job.get_rows("followers", epoch), [(AccountId(2), AccountId(1))]);
    /// ```
    pub fn extend_social(
        name: &str,
        build: impl Fn(&Social, &mut JobBuilder) + Send + Sync + 'static,
    ) -> Self {
        Self(define_social_job().extend_base(name, move |job| build(&Social::new(job), job)))
    }

    /// Returns the built-in job: communities, rank and trending topics.
    pub fn social() -> Self {
        Self(define_social_job())
    }

    /// Sets the version of the job's logic, which is 1 by default.
    ///
    /// A cluster refuses a node whose name, version, parameters or graph of operators differs. It
    /// cannot see inside a closure or a type, so raise `version` when such a change affects results.
    #[must_use]
    pub fn with_version(self, version: u32) -> Self {
        Self(self.0.with_version(version))
    }
}

impl Deref for Application {
    type Target = gyre_job::Application;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl From<Application> for gyre_job::Application {
    fn from(application: Application) -> Self {
        application.0
    }
}
