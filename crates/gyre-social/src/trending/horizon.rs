//! Decides how long a worker keeps expired mentions, and the texts of their topics.
//!
//! Only the query of a view's group reads them. They are in no checkpoint, and reach no output.

use std::cell::Cell;
use std::rc::Rc;

use gyre_dataflow::{Context, Dataflow, Epoch, HISTORY_EPOCHS, Operator};

/// The first epoch whose whole window a worker still has. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct MentionHorizon {
    epoch: Rc<Cell<Epoch>>,
    has_views: Rc<Cell<bool>>,
}

impl MentionHorizon {
    /// Adds the operator that advances the horizon. It runs in the first round, and thus before any
    /// mention expires.
    pub(super) fn add_operator(&self, dataflow: &Dataflow) {
        let mut builder = dataflow.root().new_operator("trending.newest_epoch");
        builder.run_every_epoch();
        builder.build(self.clone());
    }

    /// Returns the last epoch whose expired mentions may be dropped.
    pub(super) fn get_epoch(&self) -> Epoch {
        self.epoch.get()
    }

    /// Makes the horizon trail by [`HISTORY_EPOCHS`] if `has_views`, and otherwise follow the newest epoch.
    pub fn set_has_views(&self, has_views: bool) {
        self.has_views.set(has_views);
    }
}

impl Operator for MentionHorizon {
    fn run(&mut self, context: &mut Context) {
        let lag = HISTORY_EPOCHS * Epoch::from(self.has_views.get());
        (self.epoch).update(|epoch| epoch.max(context.epoch().saturating_sub(lag)));
    }

    fn finish_restore(&mut self, epoch: Epoch) {
        self.epoch.set(epoch);
    }
}
