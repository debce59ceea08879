//! The batches of permanent producers that this node is saving.

use std::collections::HashMap;

use parking_lot::Mutex;
use tokio::sync::watch;

/// A producer's name and a sequence.
type BatchKey = (String, u64);

#[derive(Default)]
pub(super) struct PendingBatches(Mutex<HashMap<BatchKey, watch::Receiver<()>>>);

/// Keeps a batch registered until it is dropped.
pub(super) struct PendingBatch<'a> {
    batches: &'a PendingBatches,
    key: BatchKey,
    _sender: watch::Sender<()>,
}

impl PendingBatches {
    pub fn register_batch(&self, key: BatchKey) -> PendingBatch<'_> {
        let (sender, receiver) = watch::channel(());
        self.0.lock().insert(key.clone(), receiver);
        PendingBatch {
            batches: self,
            key,
            _sender: sender,
        }
    }

    /// Waits until the request of the batch `key` has ended, if there is one.
    pub async fn wait_for_batch(&self, key: BatchKey) {
        let receiver = self.0.lock().get(&key).cloned();
        if let Some(mut receiver) = receiver {
            _ = receiver.changed().await;
        }
    }
}

impl Drop for PendingBatch<'_> {
    fn drop(&mut self) {
        self.batches.0.lock().remove(&self.key);
    }
}
