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
    /// The sum of the hashes of each channel's records, by channel.
    channel_hashes: Vec<u64>,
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
            if self.channel_hashes.len() <= channel {
                self.channel_hashes.resize(channel + 1, 0);
            }
            add_hash(&mut self.channel_hashes[channel], section.records);
        }
        self.round_count += 1;
        Ok(())
    }

    /// Returns the first channel, in the order of construction, whose records differ in `other`.
    pub(crate) fn find_different_channel(&self, other: &Self) -> Option<usize> {
        let get_hash =
            |digest: &Self, channel| digest.channel_hashes.get(channel).map_or(0, |&hash| hash);
        (0..self.channel_hashes.len().max(other.channel_hashes.len()))
            .find(|&channel| get_hash(self, channel) != get_hash(other, channel))
    }
}
