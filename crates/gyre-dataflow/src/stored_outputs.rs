//! The stored outputs of the epochs that a worker computes again.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;

use crate::Epoch;

/// Lets an operator on worker 0 repeat a choice in which an earlier release differed from this one.
///
/// The driver inserts an output before it passes in the input of its epoch. The first run of an epoch
/// has none, so an output of this release must not change what the operator sends.
#[derive(Clone, Default)]
pub struct StoredOutputs(Rc<RefCell<BTreeMap<Epoch, Bytes>>>);

impl StoredOutputs {
    /// Keeps the `output` of `epoch` until the worker retires that epoch.
    pub fn insert_output(&self, epoch: Epoch, output: Bytes) {
        self.0.borrow_mut().insert(epoch, output);
    }

    /// Returns the stored output of `epoch`, if this version of the job has computed it before.
    pub fn get_output(&self, epoch: Epoch) -> Option<Bytes> {
        self.0.borrow().get(&epoch).cloned()
    }

    pub(crate) fn remove_output(&self, epoch: Epoch) {
        self.0.borrow_mut().remove(&epoch);
    }
}
