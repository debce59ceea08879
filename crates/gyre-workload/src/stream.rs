//! A producer's events and their schedule.

use std::sync::Arc;
use std::time::Duration;

use crate::config::WorkloadConfig;
use crate::event::GeneratedEvent;
use crate::scenario::{Phase, Script};
use crate::shape::EdgeSequence;
use crate::standard::{StandardStream, count_congruent};

/// The events of one producer, which must be sent in index order.
pub struct ProducerStream {
    /// The producer's index among those of its kind, standard or scenario.
    residue: u64,
    producer_count: u64,
    source: Source,
}

enum Source {
    Standard {
        stream: StandardStream,
        events_per_second: u64,
    },
    /// `phase_starts` holds the producer's first event index in each phase, and then its total.
    Scenario {
        script: Arc<Script>,
        phase_starts: Vec<u64>,
    },
}

impl ProducerStream {
    pub(crate) fn new_standard(
        graph: Arc<dyn EdgeSequence>,
        config: &WorkloadConfig,
        residue: u64,
    ) -> Self {
        let stream = StandardStream::new(graph, config, residue);
        let source = Source::Standard {
            stream,
            events_per_second: config.events_per_second,
        };
        Self {
            residue,
            producer_count: config.producer_count,
            source,
        }
    }

    pub(crate) fn new_scenario(script: Arc<Script>, producer_count: u64, residue: u64) -> Self {
        let mut phase_starts = vec![0];
        for (index, phase) in script.phases.iter().enumerate() {
            let [start, end] = [phase.keys.start, phase.keys.end]
                .map(|key| count_congruent(key, residue, producer_count));
            phase_starts.push(phase_starts[index] + end - start);
        }
        Self {
            residue,
            producer_count,
            source: Source::Scenario {
                script,
                phase_starts,
            },
        }
    }

    /// Returns the number of events, or `None` for an unbounded stream.
    pub fn event_count(&self) -> Option<u64> {
        match &self.source {
            Source::Standard { .. } => None,
            Source::Scenario { phase_starts, .. } => phase_starts.last().copied(),
        }
    }

    /// Returns whether the producer gives up the send time of a refused event, as an open-loop
    /// client does. Otherwise the event is a step of a scenario and stays due until it is accepted.
    pub fn is_sheddable(&self) -> bool {
        match &self.source {
            Source::Standard { .. } => true,
            Source::Scenario { script, .. } => script.is_sheddable,
        }
    }

    /// Returns the event `index`.
    ///
    /// # Panics
    ///
    /// Panics if `index` is not below [`Self::event_count`].
    pub fn get_event(&self, index: u64) -> GeneratedEvent {
        match &self.source {
            Source::Standard { stream, .. } => stream.get_event(index),
            Source::Scenario {
                script,
                phase_starts,
            } => {
                let (phase, key) = self.find_key(script, phase_starts, index);
                phase.get_event(key)
            }
        }
    }

    /// Returns the time after the start of the stream at which the event `index` is due.
    pub fn get_scheduled_time(&self, index: u64) -> Duration {
        match &self.source {
            Source::Standard {
                stream,
                events_per_second,
            } => {
                let global_index = stream.to_global_index(index);
                let nanoseconds =
                    global_index % events_per_second * 1_000_000_000 / events_per_second;
                Duration::new(global_index / events_per_second, nanoseconds as u32)
            }
            Source::Scenario {
                script,
                phase_starts,
            } => {
                let (phase, key) = self.find_key(script, phase_starts, index);
                phase.get_scheduled_time(key)
            }
        }
    }

    /// Returns the number of events that are scheduled before `elapsed`.
    pub fn count_due_events(&self, elapsed: Duration) -> u64 {
        let mut end = match &self.source {
            Source::Standard {
                events_per_second, ..
            } => ((elapsed.as_secs() + 1) * events_per_second).div_ceil(self.producer_count),
            Source::Scenario { phase_starts, .. } => phase_starts[phase_starts.len() - 1],
        };
        let mut start = 0;
        while start < end {
            let middle = start.midpoint(end);
            if self.get_scheduled_time(middle) < elapsed {
                start = middle + 1;
            } else {
                end = middle;
            }
        }
        start
    }

    fn find_key<'a>(
        &self,
        script: &'a Script,
        phase_starts: &[u64],
        index: u64,
    ) -> (&'a Phase, u64) {
        let phase_index = phase_starts.partition_point(|&start| start <= index) - 1;
        let phase = &script.phases[phase_index];
        let skipped_count = count_congruent(phase.keys.start, self.residue, self.producer_count);
        let ordinal = skipped_count + index - phase_starts[phase_index];
        (phase, ordinal * self.producer_count + self.residue)
    }
}
