//! How a job's old input can be replaced by a snapshot.

use std::sync::Arc;

use gyre_dataflow::{Epoch, Stream};
use serde::de::DeserializeOwned;

use crate::folding::{ClassifierId, KeyedFolding};
use crate::{JobBuilder, SnapshotKey};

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
    pub fn enable_snapshots<E: DeserializeOwned + 'static, K: SnapshotKey>(
        &mut self,
        events: &Stream<E>,
        window_epochs: Epoch,
        classify_event: fn(E) -> EventEffect<K>,
    ) {
        _ = events;
        self.enable_base_snapshots(window_epochs.max(1));
        self.folding = Some(Arc::new(KeyedFolding(classify_event)));
        let id = ClassifierId::new(classify_event);
        self.has_conflicting_snapshots |= self.classifier_id.replace(id).is_some_and(|it| it != id);
    }

    /// Like [`Self::enable_snapshots`], for a job whose base job compacts the events.
    #[doc(hidden)]
    pub fn enable_base_snapshots(&mut self, window_epochs: Epoch) {
        self.has_conflicting_snapshots |= self.window_epochs > Some(window_epochs);
        self.window_epochs = Some(window_epochs);
    }
}
