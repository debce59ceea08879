//! Decides when one partition's reread record also proves the topic's identity for another.
//!
//! A partition that had no record to compare may have started in a recreated topic. Its later
//! comparisons therefore prove nothing about the time before that.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tokio::time::Instant;

/// The periods in which the topic is known not to have been recreated.
#[derive(Default)]
pub(super) struct Continuity {
    /// For each partition, the period through which its saved records are of one topic.
    periods: BTreeMap<i32, RangeInclusive<Instant>>,
    /// The period of the last partition whose saved record was found.
    shared_period: Option<RangeInclusive<Instant>>,
}

impl Continuity {
    /// Extends the period of `partition` through `time`, if the shared period covers the gap.
    pub fn try_extend_period(&mut self, partition: i32, time: Instant) -> bool {
        match (self.periods.get_mut(&partition), &self.shared_period) {
            (Some(own), Some(shared)) if shared.start() <= own.end() && time <= *shared.end() => {
                *own = *own.start()..=*own.end().max(shared.end());
                true
            }
            _ => false,
        }
    }

    /// Records a read of `partition` during `read_period`, and whether it found a saved record.
    pub fn record_read(
        &mut self,
        partition: i32,
        read_period: RangeInclusive<Instant>,
        has_found_saved_record: bool,
    ) {
        // The broker answered at an unknown time in `read_period`, so both bounds are conservative.
        let (started_at, ended_at) = read_period.into_inner();
        let previous = self
            .periods
            .get(&partition)
            .filter(|_| has_found_saved_record);
        let period = previous.map_or(ended_at, |period| *period.start())..=started_at;
        if has_found_saved_record {
            self.shared_period = Some(period.clone());
        }
        self.periods.insert(partition, period);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn partition_confirms_only_the_time_since_its_first_comparison() {
        let (start, mut continuity) = (Instant::now(), Continuity::default());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        continuity.record_read(1, get_time(0)..=get_time(1), true);
        // The topic may have been recreated at second 2.
        continuity.record_read(0, get_time(3)..=get_time(4), false);
        continuity.record_read(0, get_time(6)..=get_time(7), true);
        assert!(!continuity.try_extend_period(1, get_time(5)));
        assert!(!continuity.try_extend_period(2, get_time(5)));

        continuity.record_read(1, get_time(8)..=get_time(9), true);
        assert!(continuity.try_extend_period(0, get_time(8)));
        assert!(!continuity.try_extend_period(0, get_time(9)));
        continuity.record_read(0, get_time(10)..=get_time(11), true);
        assert!(continuity.try_extend_period(1, get_time(10)));
    }
}
