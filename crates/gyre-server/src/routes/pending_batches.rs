//! The batches of permanent producers that this node is saving.

use std::collections::HashMap;

use parking_lot::Mutex;
use tokio::sync::watch;

/// A producer's name and a sequence.
type BatchKey = (String, u64);

/// Each request of a batch holds a receiver of its channel.
#[derive(Default)]
pub(super) struct PendingBatches(Mutex<HashMap<BatchKey, watch::Sender<()>>>);

/// Keeps a batch registered until it is dropped.
pub(super) struct PendingBatch<'a> {
    batches: &'a PendingBatches,
    key: BatchKey,
    receiver: Option<watch::Receiver<()>>,
}

impl PendingBatches {
    pub fn register_batch(&self, key: BatchKey) -> PendingBatch<'_> {
        let receiver = Some(self.0.lock().entry(key.clone()).or_default().subscribe());
        PendingBatch {
            batches: self,
            key,
            receiver,
        }
    }

    /// Waits until all requests of the batch `key` have ended.
    pub async fn wait_for_batch(&self, key: BatchKey) {
        let sender = self.0.lock().get(&key).cloned();
        if let Some(sender) = sender {
            sender.closed().await;
        }
    }
}

impl Drop for PendingBatch<'_> {
    fn drop(&mut self) {
        let mut batches = self.batches.0.lock();
        drop(self.receiver.take());
        if batches.get(&self.key).is_some_and(watch::Sender::is_closed) {
            batches.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn batch_is_pending_until_its_last_request_has_ended() {
        let (batches, key) = (PendingBatches::default(), ("source".to_owned(), 1));
        for request in [(); 2].map(|()| batches.register_batch(key.clone())) {
            assert_eq!(batches.wait_for_batch(key.clone()).now_or_never(), None);
            drop(request);
        }
        assert_eq!(batches.wait_for_batch(key).now_or_never(), Some(()));
    }
}
