//! The delays between the attempts at one request.

use std::time::Duration;

use tokio::time::sleep;

use crate::output::print_diagnostic;

/// The first delay before a retry. It doubles up to the maximum.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Backoff {
    delay: Duration,
}

impl Backoff {
    /// Prints `error`, and waits until the next attempt is due.
    pub async fn wait_after(&mut self, error: &anyhow::Error) {
        print_diagnostic(format_args!("{error:#}; retrying"));
        self.delay = (2 * self.delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        sleep(self.delay).await;
    }
}
