//! Submits batches in their order of arrival, although each first waits for its token's confirmation.

use std::pin::pin;
use std::task::Poll;

use futures::future::try_join;
use tokio::sync::Mutex;

/// The lock is fair, so its queue has the order of arrival.
#[derive(Default)]
pub(super) struct SubmissionOrder(Mutex<()>);

impl SubmissionOrder {
    /// Starts `submission` after `confirmation` and after the submissions of earlier calls have started.
    /// The confirmations of all calls run concurrently, and so do the started submissions.
    pub async fn submit_after<T, E>(
        &self,
        confirmation: impl Future<Output = Result<(), E>>,
        submission: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let (guard, ()) = try_join(async { Ok(self.0.lock().await) }, confirmation).await?;
        let mut submission = pin!(submission);
        if let Poll::Ready(result) = futures::poll!(&mut submission) {
            return result;
        }
        drop(guard);
        submission.await
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::time::Duration;

    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn submissions_start_in_order_if_confirmations_end_in_reverse() {
        let (order, indexes) = (SubmissionOrder::default(), &RefCell::new(Vec::new()));
        let started_at = Instant::now();
        let submit_batch = |index: u64| {
            let result = if index == 1 { Err(()) } else { Ok(()) };
            let confirmation = sleep(Duration::from_secs(4 - index)).map(move |()| result);
            order.submit_after(confirmation, async move {
                indexes.borrow_mut().push(index);
                sleep(Duration::from_secs(1)).map(Ok).await
            })
        };
        join_all((0..4).map(submit_batch)).await;
        assert_eq!(*indexes.borrow(), [0, 2, 3]);
        assert_eq!(started_at.elapsed().as_secs(), 5);
    }
}
