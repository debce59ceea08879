//! Topic names and their drifting popularity.

use crate::random::Random;

/// The number of topic names in the standard load.
pub const TOPIC_COUNT: u64 = 1_000_000;
/// `ln(2 * TOPIC_COUNT + 1)`.
const LOG_RANK_RANGE: f64 = 14.508_658_238_524_094;
/// Each popularity rank passes to another name once per period, at a time of its own.
const DRIFT_PERIOD_MS: u64 = 600_000;

const CONSONANTS: &[u8; 20] = b"bcdfghjklmnprstvwxyz";
const VOWELS: &[u8; 5] = b"aeiou";
/// No suffix can be read as syllables, so different topics have different names.
const SUFFIXES: [&str; 8] = ["", "", "", "n", "fest", "_news", "2027", "é"];

/// A topic, identified by the number that its name spells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Topic(pub u64);

impl Topic {
    /// Draws a topic from the Zipf distribution that holds `elapsed_ms` into the stream.
    pub(crate) fn sample(fraction: f64, elapsed_ms: u64, drift_random: Random) -> Self {
        // Inverts the integral of 1 / x over 0.5..TOPIC_COUNT + 0.5.

        let rank = (0.5 * libm::exp(fraction * LOG_RANK_RANGE) + 0.5) as u64;
        let period = (elapsed_ms + drift_random.get_below(rank, DRIFT_PERIOD_MS)) / DRIFT_PERIOD_MS;
        Self((rank * 618_033 + period * 414_213) % TOPIC_COUNT)
    }

    /// Appends the UTF-8 name, which needs no escaping in JSON, to `output`.
    pub fn write_name(self, output: &mut Vec<u8>) {
        let mut digits = self.0;
        for syllable_index in 0.. {
            if syllable_index >= 3 && digits == 0 {
                break;
            }
            let syllable = (digits % 100) as usize;
            output.extend_from_slice(&[CONSONANTS[syllable / 5], VOWELS[syllable % 5]]);
            digits /= 100;
        }
        output.extend_from_slice(SUFFIXES[(self.0 / 7 % 8) as usize].as_bytes());
    }

    /// Returns the name.
    pub fn to_name(self) -> String {
        let mut name = Vec::with_capacity(16);
        self.write_name(&mut name);
        String::from_utf8(name).expect("syllables and suffixes are UTF-8")
    }
}

/// The topics of one generated message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Topics {
    topics: [Topic; 3],
    topic_count: u8,
}

impl Topics {
    /// Returns the topics in the order in which they are sent.
    pub fn as_slice(&self) -> &[Topic] {
        &self.topics[..self.topic_count.into()]
    }

    /// Builds `topic_count <= 3` topics from their indexes in the message.
    pub(crate) fn from_fn(topic_count: u8, mut get_topic: impl FnMut(u64) -> Topic) -> Self {
        let mut topics = [Topic::default(); 3];
        for (topic, index) in topics[..topic_count.into()].iter_mut().zip(0..) {
            *topic = get_topic(index);
        }
        Self {
            topics,
            topic_count,
        }
    }

    /// Draws a message's topics from the values 4 to 7 of `random`; the mean count is 1.25.
    pub(crate) fn sample(random: Random, elapsed_ms: u64, drift_random: Random) -> Self {
        let topic_count = match random.get_below(4, 20) {
            0 => 0,
            1..=14 => 1,
            15..=18 => 2,
            _ => 3,
        };
        Self::from_fn(topic_count, |index| {
            Topic::sample(random.get_fraction(5 + index), elapsed_ms, drift_random)
        })
    }
}
