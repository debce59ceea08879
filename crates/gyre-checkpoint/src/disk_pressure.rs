//! Decides when the Store reports its disk as full, which makes the controller move its work.

use std::io;
use std::time::Duration;

use gyre_service::{Instant, ServiceContext};

/// How long writes must keep failing. The first failure makes the workers free space.
const MIN_FAILURE_TIME: Duration = Duration::from_secs(2);

const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum DiskPressure {
    #[default]
    Normal,
    /// Writes have failed since this time.
    Failing(Instant),
    /// Lasts until `min_free_disk_bytes` are free, because no write fails on a node without work.
    Full,
}

impl DiskPressure {
    pub fn is_full(self) -> bool {
        self == Self::Full
    }

    /// Takes whether a write `is_waiting` for space, and returns when to call again.
    pub fn update_state(
        &mut self,
        now: Instant,
        is_waiting: bool,
        context: &ServiceContext,
    ) -> io::Result<Option<Instant>> {
        *self = match (*self, is_waiting) {
            (Self::Full, false) => {
                let available_bytes = context.file_system.get_disk_space()?.available_bytes;
                match available_bytes < context.settings.min_free_disk_bytes {
                    true => Self::Full,
                    false => Self::Normal,
                }
            }
            (_, false) => Self::Normal,
            (Self::Normal, true) => Self::Failing(now),
            (Self::Failing(since), true) if now - since < MIN_FAILURE_TIME => *self,
            (_, true) => Self::Full,
        };
        Ok(self.is_full().then_some(now + POLL_INTERVAL))
    }
}
