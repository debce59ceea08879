//! Chooses between halting and polling, by the time that the host takes from the machine in each.
//!
//! A busy host resumes a halted core late. But a host with a quota also charges its own work for the
//! machine, and stops a polling one for the rest of each period. See `journal/idle-polling.md`.

use std::io;

/// Polling must lower the stolen fraction of the time by this factor, and then by [`MIN_GAIN`].
/// It costs the host's other tenants time, and a quota stops all cores at once.
const MIN_GAIN_FACTOR: f32 = 1.25;
const MIN_GAIN: f32 = 0.02;

/// Each sample multiplies the estimate of the unused mode by this, so that it is eventually tried again.
const UNUSED_MODE_DECAY: f32 = 0.98;

/// The ticks that all cores have spent since the boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CoreTicks {
    pub stolen: u64,
    pub total: u64,
}

impl CoreTicks {
    pub fn read() -> io::Result<Self> {
        Ok(Self::parse(&std::fs::read_to_string("/proc/stat")?))
    }

    /// Reads the first line of `/proc/stat`. Its eighth number is the stolen time, and the later ones repeat others.
    fn parse(statistics: &str) -> Self {
        let fields = statistics.split_whitespace().skip(1).take(8);
        let ticks = Vec::from_iter(fields.flat_map(str::parse::<u64>));
        Self {
            stolen: ticks.get(7).copied().unwrap_or(0),
            total: ticks.iter().sum(),
        }
    }

    pub fn get_stolen_fraction_since(self, earlier: Self) -> f32 {
        let total = self.total.saturating_sub(earlier.total).max(1);
        self.stolen.saturating_sub(earlier.stolen) as f32 / total as f32
    }
}

/// The estimates of the stolen fraction of the time in both modes.
#[derive(Default)]
pub struct ModeSelector {
    halting_loss: f32,
    polling_loss: f32,
}

impl ModeSelector {
    pub fn is_polling(&self) -> bool {
        self.halting_loss > self.polling_loss * MIN_GAIN_FACTOR + MIN_GAIN
    }

    /// Records the `stolen_fraction` of an interval in the current mode.
    pub fn record_sample(&mut self, stolen_fraction: f32) {
        let (used, unused) = match self.is_polling() {
            true => (&mut self.polling_loss, &mut self.halting_loss),
            false => (&mut self.halting_loss, &mut self.polling_loss),
        };
        *used = used.midpoint(stolen_fraction);
        *unused *= UNUSED_MODE_DECAY;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns in how many of 100 intervals `selector` polls, on a host that takes these fractions.
    fn count_polls(selector: &mut ModeSelector, halting_loss: f32, polling_loss: f32) -> usize {
        let take_sample = |_: &usize| {
            let is_polling = selector.is_polling();
            selector.record_sample(if is_polling {
                polling_loss
            } else {
                halting_loss
            });
            is_polling
        };
        (0..100).filter(take_sample).count()
    }

    #[test]
    fn selector_follows_the_mode_that_loses_less_time() {
        let mut selector = ModeSelector::default();
        for (halting_loss, polling_loss, expected_counts) in [
            (0.01, 0.07, 0..=0),
            (0.05, 0.07, 0..=8),
            (0.25, 0.07, 92..=100),
            (0.05, 0.0, 92..=100),
            (0.4, 0.4, 0..=20),
            (0.01, 0.07, 0..=0),
        ] {
            count_polls(&mut selector, halting_loss, polling_loss);
            let count = count_polls(&mut selector, halting_loss, polling_loss);
            assert!(
                expected_counts.contains(&count),
                "{count} polls with losses of {halting_loss} and {polling_loss}"
            );
        }
    }

    #[test]
    fn stolen_fraction_excludes_guest_times_and_single_cores() {
        let earlier = CoreTicks::parse("cpu  10 0 10 70 0 0 0 10 5 5\ncpu0 9 9 9 9 9 9 9 9 9 9\n");
        let later = CoreTicks::parse("cpu  30 5 15 100 5 5 5 35 50 50\ncpu0 1 1 1 1 1 1 1 1 1 1\n");
        assert_eq!(later.get_stolen_fraction_since(earlier), 0.25);
    }
}
