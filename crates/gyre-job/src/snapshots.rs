//! How a job's old input can be replaced by a snapshot.

use std::sync::Arc;

use gyre_dataflow::{Epoch, Stream, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::JobBuilder;

/// What an event contributes to the results once it has left the job's window.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EventEffect<K> {
    /// It counts until a later event assigns or removes this key.
    Assign(K),
    /// It only ends the effect of the last assignment of this key.
    Remove(K),
    /// Nothing.
    Transient,
}

type ClassifyFunction = dyn Fn(&[u8]) -> serde_json::Result<EventEffect<Vec<u8>>> + Send + Sync;

/// A job's declaration of the input that its results depend on.
#[derive(Clone)]
pub struct SnapshotRule {
    /// The number of epochs up to a result whose events all count. It is at least 1.
    pub window_epochs: Epoch,
    /// Returns the effect of a line of JSON, with its key encoded. `None` for a base job's events.
    pub classify_event: Option<Arc<ClassifyFunction>>,
}

impl JobBuilder<'_> {
    /// Lets a snapshot replace old input, so that pruning frees the log, and rebuilds and deployments
    /// need not run every epoch from 0.
    ///
    /// It declares that the results of an epoch depend only on the `events` of the last
    /// `window_epochs` epochs, and on the last earlier [assignment](EventEffect::Assign) of each key,
    /// whatever its epoch and its order among other keys. `events` must be the job's input. A cluster
    /// deletes no input before the snapshot has reproduced a stored summary.
    ///
    /// ```
    /// use gyre_job::{Application, EventEffect, upsert};
    ///
    /// Application::new("stock", |assignments, job| {
    ///     job.publish("stock", upsert::<String, u32>(&assignments));
    ///     job.enable_snapshots(&assignments, 1, |(item, count)| match count {
    ///         Some(_) => EventEffect::Assign(item),
    ///         None => EventEffect::Remove(item),
    ///     });
    /// });
    /// ```
    pub fn enable_snapshots<E: DeserializeOwned + 'static, K: Serialize + 'static>(
        &mut self,
        events: &Stream<E>,
        window_epochs: Epoch,
        classify_event: fn(E) -> EventEffect<K>,
    ) {
        _ = events;
        let classify_line = move |line: &[u8]| {
            Ok(match classify_event(serde_json::from_slice(line)?) {
                EventEffect::Assign(key) => EventEffect::Assign(codec::encode(&key)),
                EventEffect::Remove(key) => EventEffect::Remove(codec::encode(&key)),
                EventEffect::Transient => EventEffect::Transient,
            })
        };
        self.snapshot_rule = Some(SnapshotRule {
            window_epochs: window_epochs.max(1),
            classify_event: Some(Arc::new(classify_line)),
        });
    }

    /// Like [`Self::enable_snapshots`], for a job whose base job compacts the events.
    #[doc(hidden)]
    pub fn enable_base_snapshots(&mut self, window_epochs: Epoch) {
        self.snapshot_rule = Some(SnapshotRule {
            window_epochs,
            classify_event: None,
        });
    }
}
