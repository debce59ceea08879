//! What a user's binary defines.

use std::sync::Arc;

use gyre_dataflow::Stream;
use gyre_model::{EventFormat, JsonEvents};
use serde::de::DeserializeOwned;

use crate::events::decode_events;
use crate::{JobBuilder, Social};

/// Adds an application's operators to one worker.
type BuildFunction = dyn Fn(&mut JobBuilder) + Send + Sync;

/// A job: an event type, and the dataflow that computes named results from the events.
///
/// The `build` function runs once on every worker, and again whenever a worker is restored. It must
/// create the same operators each time, and they must be deterministic: no clock, no random numbers,
/// no I/O, and no output in the order of a hash table.
///
/// ```
/// use gyre_dataflow::Stream;
/// use gyre_job::testing::TestJob;
/// use gyre_job::{Application, JobBuilder, upsert};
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
pub struct Application {
    pub(crate) name: String,
    pub(crate) version: u32,
    pub(crate) event_format: EventFormat,
    /// `None` for the social job alone.
    pub(crate) build: Option<Arc<BuildFunction>>,
}

impl Application {
    /// Defines the job `name`, whose events are JSON lines that deserialize as `E`.
    ///
    /// Each worker's stream has the events of its log partitions, in the order they apply. A
    /// batch with a line that is not an `E` is refused, so `build` sees only valid events.
    pub fn new<E: DeserializeOwned + Clone + 'static>(
        name: &str,
        build: impl Fn(Stream<E>, &mut JobBuilder) + Send + Sync + 'static,
    ) -> Self {
        let build = move |job: &mut JobBuilder| build(decode_events(&job.dataflow().input()), job);
        Self {
            name: name.to_owned(),
            version: 1,
            event_format: EventFormat::Json(JsonEvents::new::<E>()),
            build: Some(Arc::new(build)),
        }
    }

    /// Defines the job `name`, which has the social job's events, results, routes and commands, and
    /// the results that `build` adds.
    ///
    /// ```
    /// use gyre_job::Application;
    /// use gyre_job::testing::TestJob;
    /// use serde_json::json;
    ///
    /// let application = Application::extend_social("followers", |social, job| {
    ///     let reversed = social.follows().map(|((source, target), count)| ((target, source), count));
    ///     job.publish("followers", reversed);
    /// });
    ///
    /// let mut job = TestJob::new(application);
    /// let epoch = job.push_epoch([json!({"type": "follow", "source": 1, "target": 2})]);
    /// assert_eq!(job.get_rows("followers", epoch), [(2, 1)]);
    /// ```
    pub fn extend_social(
        name: &str,
        build: impl Fn(&Social, &mut JobBuilder) + Send + Sync + 'static,
    ) -> Self {
        let build = move |job: &mut JobBuilder| {
            let social = Social::new(job.dataflow().input(), job.social_results.take());
            build(&social, job);
        };
        Self {
            name: name.to_owned(),
            build: Some(Arc::new(build)),
            ..Self::social()
        }
    }

    /// Returns the built-in job: communities, rank and trending topics.
    pub fn social() -> Self {
        Self {
            name: "social".to_owned(),
            version: 1,
            event_format: EventFormat::Social,
            build: None,
        }
    }

    /// Sets the version of the job's logic, which is 1 by default.
    ///
    /// A cluster refuses a node whose name, version, parameters or graph of operators differs. It
    /// cannot see inside a closure or a type, so raise `version` when such a change affects results.
    #[must_use]
    pub fn with_version(self, version: u32) -> Self {
        Self { version, ..self }
    }

    /// Returns the job's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Returns the format of the job's events.
    pub fn event_format(&self) -> EventFormat {
        self.event_format
    }

    /// Returns whether this is [`Self::social`], which has no named results.
    pub fn is_built_in(&self) -> bool {
        self.build.is_none()
    }
}
