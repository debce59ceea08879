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
    channels: Vec<ChannelDigest>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ChannelDigest {
    /// The sum of the hashes of the channel's records.
    hash: u64,
    /// The round after the last one in which the channel had records.
    end_round: u32,
}

/// A batch that names a higher channel is malformed.
const MAX_CHANNEL: usize = u16::MAX as usize;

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
            let channel = section.channel;
            if channel > MAX_CHANNEL {
                return Err(DecodeError::new(format!(
                    "channel {channel} does not exist"
                )));
            }
            if self.channels.len() <= channel {
                self.channels.resize(channel + 1, ChannelDigest::default());
            }
            add_hash(&mut self.channels[channel].hash, section.records);
            self.channels[channel].end_round = self.round_count + 1;
        }
        self.round_count += 1;
        Ok(())
    }

    /// Returns the first channel, in the order of construction, whose records differ in `replay`.
    ///
    /// `replay` may cover fewer rounds. A channel is compared once `replay` covers its last records.
    pub(crate) fn find_different_channel(&self, replay: &Self) -> Option<usize> {
        let get_channel =
            |digest: &Self, index| digest.channels.get(index).copied().unwrap_or_default();
        (0..self.channels.len().max(replay.channels.len())).find(|&index| {
            let expected: ChannelDigest = get_channel(self, index);
            expected.end_round <= replay.round_count && expected != get_channel(replay, index)
        })
    }
}
