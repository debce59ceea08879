//! Virtual time, and the random generator that decides every delay.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::channel::oneshot;
use gyre_protocol::ServiceId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::MachineIndex;
use super::network::NetworkEvent;

/// Something that happens at a point in virtual time.
pub enum Event {
    /// A service's thread is due to run, unless it has been rescheduled.
    Service(MachineIndex, ServiceId),
    Network(NetworkEvent),
    /// A client's sleep ends.
    Timer(oneshot::Sender<()>),
}

/// The queue of future events. Events with equal times happen in the order of scheduling.
pub struct Scheduler {
    pub random: SmallRng,
    now: Duration,
    scheduled_count: u64,
    events: BTreeMap<(Duration, u64), Event>,
}

impl Scheduler {
    pub fn new(seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(seed);
        Self {
            random,
            now: Duration::ZERO,
            scheduled_count: 0,
            events: BTreeMap::new(),
        }
    }

    /// Returns the time since the start of the run.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// Schedules `event` for `delay` from now, and returns that time.
    pub fn schedule(&mut self, delay: Duration, event: Event) -> Duration {
        self.scheduled_count += 1;
        self.events
            .insert((self.now + delay, self.scheduled_count), event);
        self.now + delay
    }

    /// Advances to the next event and returns it.
    pub fn pop_event(&mut self) -> Option<Event> {
        let ((time, _), event) = self.events.pop_first()?;
        self.now = time;
        Some(event)
    }

    /// Draws a delay near `typical`. A heavy tail makes rare orders of events occur.
    pub fn draw_delay(&mut self, typical: Duration) -> Duration {
        let scale = match self.random.random_range(0..1000) {
            0 => 40.0,
            1..20 => 6.0,
            _ => 1.0,
        };
        typical.mul_f64(scale * self.random.random_range(0.3..1.7))
    }
}
