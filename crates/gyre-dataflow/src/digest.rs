//! A summary of batches, by which a restored worker is compared with its predecessor.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::DecodeError;
use crate::batch::Payload;

/// Hashes of what one worker sent to one neighbor in the first rounds of one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchDigest {
    round_count: u32,
    progress_hash: u64,
    /// Those with records, in the order of their first ones. Most channels have none.
    channels: Vec<ChannelDigest>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ChannelDigest {
    channel: u16,
    /// The sum of the hashes of the channel's records.
    hash: u64,
    /// The round after the last one in which the channel had records.
    end_round: u32,
}

/// The initial capacity of [`BatchDigest::channels`].
const USUAL_CHANNEL_COUNT: usize = 16;

impl BatchDigest {
    /// Returns the number of rounds that the digest covers, from round 0.
    pub fn round_count(&self) -> u32 {
        self.round_count
    }

    /// Adds the `payload` of round [`Self::round_count`].
    pub fn add_batch(&mut self, payload: &[u8]) -> Result<(), DecodeError> {
        let seed = u64::from(self.round_count);
        let add_hash =
            |sum: &mut u64, bytes| *sum = sum.wrapping_add(xxh3_64_with_seed(bytes, seed));
        let mut payload = Payload::parse(payload)?;
        add_hash(&mut self.progress_hash, payload.progress);
        while let Some(section) = payload.take_section()? {
            let channel = u16::try_from(section.channel).map_err(|_| {
                DecodeError::new(format!("channel {} does not exist", section.channel))
            })?;
            let position = self.find_position(channel).unwrap_or_else(|| {
                self.channels
                    .reserve(USUAL_CHANNEL_COUNT.saturating_sub(self.channels.len()));
                self.channels.push(ChannelDigest {
                    channel,
                    ..ChannelDigest::default()
                });
                self.channels.len() - 1
            });
            add_hash(&mut self.channels[position].hash, section.records);
            self.channels[position].end_round = self.round_count + 1;
        }
        self.round_count += 1;
        Ok(())
    }

    /// Returns the first channel, in the order of construction, whose records differ in `replay`.
    ///
    /// `replay` may cover fewer rounds. A channel is compared once `replay` covers its last records.
    pub(crate) fn find_different_channel(&self, replay: &Self) -> Option<usize> {
        let get_digest =
            |digest: &Self, channel| Some(digest.channels[digest.find_position(channel)?]);
        let is_different = |&channel: &u16| {
            let expected = get_digest(self, channel);
            expected.is_none_or(|digest| digest.end_round <= replay.round_count)
                && expected != get_digest(replay, channel)
        };
        let channels = self
            .channels
            .iter()
            .chain(&replay.channels)
            .map(|digest| digest.channel);
        channels.filter(is_different).min().map(usize::from)
    }

    fn find_position(&self, channel: u16) -> Option<usize> {
        self.channels
            .iter()
            .rposition(|digest| digest.channel == channel)
    }
}
