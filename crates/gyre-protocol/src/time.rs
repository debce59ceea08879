//! Time as services see it, so that the simulator can substitute virtual time.

use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A reading of a node's monotonic clock.
///
/// The origin is the start of the process. Readings of different nodes or incarnations are not
/// comparable, so the type is not serializable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(Duration);

impl Instant {
    /// The clock's origin.
    pub const ZERO: Self = Self(Duration::ZERO);

    /// Returns the instant that lies `elapsed` after the origin.
    pub const fn from_origin(elapsed: Duration) -> Self {
        Self(elapsed)
    }

    /// Returns the time since the origin.
    pub const fn since_origin(self) -> Duration {
        self.0
    }

    /// Returns the time since `earlier`, or zero if `earlier` is later.
    pub const fn duration_since(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration))
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Saturates at zero, like [`Instant::duration_since`].
    fn sub(self, earlier: Self) -> Duration {
        self.duration_since(earlier)
    }
}

/// The time for which threads have been runnable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThreadTimes {
    /// The time on a core.
    pub cpu_time: Duration,
    /// The time spent waiting for a core.
    pub run_queue_time: Duration,
}

/// A node's clocks. Protocol logic uses the `now` parameter of [`crate::Service`] instead.
pub trait Clock: Send + Sync {
    /// Reads the monotonic clock, for measuring how long a computation took.
    fn now(&self) -> Instant;

    /// Reads the wall clock as microseconds since 1970. It may jump in either direction.
    fn unix_time_micros(&self) -> u64;

    /// Returns the scheduler's totals for the calling thread plus the network thread, through which
    /// its messages pass, or zeros if the system has none.
    fn get_thread_times(&self) -> ThreadTimes {
        ThreadTimes::default()
    }

    /// Returns the CPU time of the calling thread alone. It is cheap enough to time one query.
    fn get_thread_cpu_time(&self) -> Duration {
        self.now().since_origin()
    }

    /// Runs a fixed computation of about 2 ms and returns how long it took, as a measure of the
    /// machine's speed.
    fn time_reference_computation(&self) -> Duration {
        let advance = |value: &u32| Some(value.wrapping_mul(1_664_525).wrapping_add(1_013_904_223));
        let started_at = self.now();
        let mut values: Vec<_> = std::iter::successors(Some(1), advance)
            .take(1 << 17)
            .collect();
        std::hint::black_box(&mut values).sort_unstable();
        std::hint::black_box(values);
        self.now() - started_at
    }
}
