//! Stores a large summary as its difference from an earlier one, in the delta format of librsync.

use std::ops::RangeInclusive;

use bytes::Bytes;
use fast_rsync::{Signature, SignatureOptions};
use gyre_protocol::Epoch;
use serde::{Deserialize, Serialize};

/// The payload lengths for which a delta is computed. A longer payload would delay heartbeats.
const PAYLOAD_LENGTHS: RangeInclusive<usize> = 64 << 10..=8 << 20;

const SIGNATURE_OPTIONS: SignatureOptions = SignatureOptions {
    block_size: 512,
    crypto_hash_size: 8,
};

/// An inline payload that later records refer to.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeltaBase {
    pub epoch: Epoch,
    pub payload: Bytes,
    /// The total length of the deltas that refer to `payload`.
    pub delta_bytes: usize,
}

impl DeltaBase {
    /// Returns the delta that yields `payload`, unless `payload` should become the next base.
    ///
    /// That is the case once the deltas, which grow with the base's age, add up to its length.
    pub fn compute_delta(&self, payload: &[u8]) -> Option<Bytes> {
        let lengths = [self.payload.len(), payload.len()];
        if !lengths.iter().all(|it| PAYLOAD_LENGTHS.contains(it)) {
            return None;
        }
        let signature = Signature::calculate(&self.payload, SIGNATURE_OPTIONS);
        let mut delta = Vec::new();
        fast_rsync::diff(&signature.index(), payload, &mut delta).ok()?;
        // Blocks are matched by MD4 hashes, which can collide.
        (self.delta_bytes + delta.len() < payload.len()
            && apply_delta(&self.payload, &delta) == payload)
            .then(|| delta.into())
    }
}

/// Returns the payload for which [`DeltaBase::compute_delta`] has returned `delta`.
pub fn apply_delta(base_payload: &[u8], delta: &[u8]) -> Bytes {
    let mut payload = Vec::with_capacity(base_payload.len() + delta.len());
    fast_rsync::apply(base_payload, delta, &mut payload).expect("the leader has applied the delta");
    payload.into()
}
