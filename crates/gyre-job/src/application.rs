//! What a user's binary defines.

use std::sync::Arc;

use gyre_dataflow::Stream;
use gyre_model::{EventFormat, JsonEvents};
use serde::de::DeserializeOwned;

use crate::events::decode_events;
use crate::{BaseFactory, JobBuilder};

/// Adds an application's operators to one worker.
type BuildFunction = dyn Fn(&mut JobBuilder) + Send + Sync;

/// A job: an event type, and the dataflow that computes named results from the events.
#[derive(Clone)]
pub struct Application {
    pub(crate) name: String,
    pub(crate) version: u32,
    pub(crate) event_format: EventFormat,
    pub(crate) create_base: Option<BaseFactory>,
    /// `None` for a base job alone.
    build: Option<Arc<BuildFunction>>,
    /// Whether `build` is ignored, because only the base job is to run.
    is_base_only: bool,
}

impl Application {
    /// Defines the job `name`, whose events are JSON lines that deserialize as `E`.
    pub fn new<E: DeserializeOwned + Clone + 'static>(
        name: &str,
        build: impl Fn(Stream<E>, &mut JobBuilder) + Send + Sync + 'static,
    ) -> Self {
        let build = move |job: &mut JobBuilder| build(decode_events(&job.dataflow().input()), job);
        Self {
            name: name.to_owned(),
            version: 1,
            event_format: EventFormat::Json(JsonEvents::new::<E>()),
            create_base: None,
            is_base_only: false,
            build: Some(Arc::new(build)),
        }
    }

    /// Defines the job `name` as the [`BaseJob`](crate::BaseJob) of `create_base` alone.
    pub fn from_base(name: &str, event_format: EventFormat, create_base: BaseFactory) -> Self {
        Self {
            name: name.to_owned(),
            version: 1,
            event_format,
            create_base: Some(create_base),
            build: None,
            is_base_only: false,
        }
    }

    /// Defines the job `name`, which has the base job of this one and the results that `build` adds.
    #[must_use]
    pub fn extend_base(
        self,
        name: &str,
        build: impl Fn(&mut JobBuilder) + Send + Sync + 'static,
    ) -> Self {
        Self {
            name: name.to_owned(),
            build: Some(Arc::new(build)),
            ..self
        }
    }

    /// Sets the version of the job's logic, which is 1 by default.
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

    /// Returns whether this is a base job alone, which has no named results.
    pub fn is_built_in(&self) -> bool {
        self.get_build_function().is_none()
    }

    /// Returns the base job alone if `is_base_only`, and otherwise all that the executable defines.
    #[must_use]
    pub fn select_extent(&self, is_base_only: bool) -> Self {
        Self {
            is_base_only: is_base_only && self.create_base.is_some(),
            ..self.clone()
        }
    }

    pub(crate) fn get_build_function(&self) -> Option<&BuildFunction> {
        self.build.as_deref().filter(|_| !self.is_base_only)
    }
}
