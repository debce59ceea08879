//! Keeps failed handshakes, which repeat with every reconnect, from filling the log.

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_secs(600);
const MAX_WARNINGS_PER_WINDOW: usize = 16;

/// The warnings of the last [`WINDOW`], oldest first.
#[derive(Default)]
pub(super) struct WarningFilter(VecDeque<(Instant, String)>);

impl WarningFilter {
    /// Returns whether to log `error`: if it is new in this window, and the window is below its limit.
    pub fn admit_warning(&mut self, now: Instant, error: &io::Error) -> bool {
        self.0.retain(|(time, _)| now - *time < WINDOW);
        let message = error.to_string();
        let is_admitted = self.0.len() < MAX_WARNINGS_PER_WINDOW
            && self.0.iter().all(|(_, earlier)| *earlier != message);
        self.0.extend(is_admitted.then_some((now, message)));
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_and_surplus_warnings_wait_for_the_next_window() {
        let (mut filter, start) = (WarningFilter::default(), Instant::now());
        let mut count_admitted = |now, distinct_count: usize| {
            let errors =
                (0..100).map(|index| io::Error::other((index % distinct_count).to_string()));
            errors
                .filter(|error| filter.admit_warning(now, error))
                .count()
        };
        assert_eq!(count_admitted(start, 2), 2);
        assert_eq!(count_admitted(start, 100), MAX_WARNINGS_PER_WINDOW - 2);
        assert_eq!(count_admitted(start + WINDOW, 1), 1);
    }
}
