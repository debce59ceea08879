//! Decides when the Store reports its disk as full, which makes the controller move its work.

use std::io;
use std::path::Path;
use std::time::Duration;

use gyre_protocol::{Instant, ServiceContext, WriteClass};

/// How long writes must keep failing. The first failure makes the workers free space.
const MIN_FAILURE_TIME: Duration = Duration::from_secs(2);

/// A retry has succeeded once no write has waited for this long. A download fails again only when
/// its source has responded.
const MIN_SUCCESS_TIME: Duration = Duration::from_secs(1);

const POLL_INTERVAL: Duration = Duration::from_secs(1);

const PROBE_FILE_NAME: &str = "quota-probe.tmp";
const PROBE_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum DiskPressure {
    #[default]
    Normal,
    /// Writes have failed from `since` on. None has waited for space from `retried_at` on.
    Failing {
        since: Instant,
        retried_at: Option<Instant>,
    },
    /// Lasts until `min_free_disk_bytes` are free and a probe can be written, because no other write
    /// fails on a node without work.
    Full { retried_at: Option<Instant> },
}

impl DiskPressure {
    pub fn is_full(self) -> bool {
        matches!(self, Self::Full { .. })
    }

    /// Takes whether a write `is_waiting` for space, and returns when to call again.
    pub fn update_state(
        &mut self,
        now: Instant,
        is_waiting: bool,
        context: &ServiceContext,
    ) -> io::Result<Option<Instant>> {
        if let Self::Failing {
            retried_at: Some(retried_at),
            ..
        } = *self
            && now - retried_at >= MIN_SUCCESS_TIME
        {
            *self = Self::Normal;
        }
        *self = match (*self, is_waiting) {
            (Self::Full { retried_at }, false)
                if retried_at.is_none_or(|it| now - it < MIN_SUCCESS_TIME) =>
            {
                Self::Full {
                    retried_at: retried_at.or(Some(now)),
                }
            }
            (Self::Full { .. }, false) => {
                let available_bytes = context.file_system.get_disk_space()?.available_bytes;
                match available_bytes < context.disk_budget.get_min_reserve(WriteClass::Input)
                    || is_quota_exceeded(context)
                {
                    true => *self,
                    false => Self::Normal,
                }
            }
            (Self::Normal, false) => Self::Normal,
            (Self::Failing { since, retried_at }, false) => Self::Failing {
                since,
                retried_at: retried_at.or(Some(now)),
            },
            (Self::Normal, true) => Self::Failing {
                since: now,
                retried_at: None,
            },
            (Self::Failing { since, .. }, true) if now - since < MIN_FAILURE_TIME => {
                Self::Failing {
                    since,
                    retried_at: None,
                }
            }
            (_, true) => Self::Full { retried_at: None },
        };
        Ok(self.is_full().then_some(now + POLL_INTERVAL))
    }
}

/// Returns whether a probe fails for lack of space. The reported free space does not show a quota.
fn is_quota_exceeded(context: &ServiceContext) -> bool {
    let (file_system, path) = (&context.file_system, Path::new(PROBE_FILE_NAME));
    let result = file_system.create_file(path).and_then(|file| {
        file_system.remove_file(path)?;
        file.write_all_at(&vec![1; PROBE_BYTES], 0)
    });
    result.is_err_and(|error| error.kind() == io::ErrorKind::StorageFull)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gyre_fs::SimulatedFileSystem;
    use gyre_protocol::NodeId;
    use gyre_protocol::testing::{build_cluster, create_context};

    use super::*;

    #[test]
    fn disk_without_work_stays_full_while_its_quota_is_exceeded() {
        let (cluster, disk) = (
            Arc::new(build_cluster(1, 0, 1)),
            SimulatedFileSystem::new(0),
        );
        let context = create_context(NodeId(0), &cluster, &Arc::default(), &disk);
        let mut pressure = DiskPressure::default();
        for second in 0..70 {
            disk.set_quota(if second < 65 { 4096 } else { u64::MAX });
            let now = Instant::ZERO + Duration::from_secs(second);
            pressure.update_state(now, second < 5, &context).unwrap();
            assert_eq!(pressure.is_full(), (2..65).contains(&second), "{second}");
        }
        assert_eq!(disk.count_used_bytes(), 0);
    }

    #[test]
    fn disk_is_full_if_retries_keep_failing_although_each_is_briefly_in_flight() {
        let (cluster, disk) = (
            Arc::new(build_cluster(1, 0, 1)),
            SimulatedFileSystem::new(0),
        );
        let context = create_context(NodeId(0), &cluster, &Arc::default(), &disk);
        // Each failure pauses writing for one second.
        for (period_millis, expected) in [(1100, true), (1500, true), (3000, false)] {
            let mut pressure = DiskPressure::default();
            for millis in (0..10_000).step_by(100) {
                let now = Instant::ZERO + Duration::from_millis(millis);
                let is_waiting = millis % period_millis < 1000;
                pressure.update_state(now, is_waiting, &context).unwrap();
                if millis >= 3000 {
                    assert_eq!(pressure.is_full(), expected, "{period_millis}, {millis}");
                }
            }
        }
    }
}
