//! The commands of the metadata group and the state that they produce.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use gyre_log::StateMachine;
use gyre_protocol::control::{
    ClusterView, EncodedSummary, MAX_DELTA_BASE_AGE, SummaryOffer, ViewDelta, count_epochs,
};
use gyre_protocol::{Epoch, tagged};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::legacy;
use super::payload_delta::{DeltaBase, apply_delta};
use crate::cluster_clock::ClusterTime;

/// The first byte of every encoded [`MetadataCommand`].
const COMMAND_FORMAT_VERSION: u8 = 6;

/// The first byte of an encoded [`MetadataState`].
const STATE_FORMAT_VERSION: u8 = 4;

/// An entry of the metadata log.
///
/// A leader proposes only after it has applied its whole log, and each proposal follows from the
/// previous one. So every committed command is valid, and the summaries in the log are consecutive.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum MetadataCommand {
    /// The first view, and a random number that distinguishes this history from any other.
    Initialize {
        view: Arc<ClusterView>,
        history_id: u64,
    },
    /// The next view.
    ChangeView(Arc<ViewDelta>),
    /// The next complete epoch.
    #[serde(rename = "s")]
    AppendSummary(SummaryRecord),
}

/// A summary as the log stores it. The names are short, because a year has 315 million epochs.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SummaryRecord {
    #[serde(rename = "e")]
    pub epoch: Epoch,
    #[serde(rename = "t")]
    pub sealed_at: u64,
    /// Whether two clocks confirmed that this epoch and all earlier ones were sealed by `sealed_at`.
    #[serde(rename = "c")]
    pub is_time_confirmed: bool,
    /// `sealed_at` minus the [running time](crate::running_clock) at the proposal of this record.
    #[serde(rename = "l", default, skip_serializing_if = "is_zero")]
    running_time_lag: i64,
    #[serde(rename = "p")]
    pub payload: StoredPayload,
}

impl SummaryRecord {
    /// Returns the running time at the proposal of this record. It never decreases.
    pub fn get_running_time(&self) -> u64 {
        self.sealed_at.saturating_sub_signed(self.running_time_lag)
    }
}

fn is_zero(value: &i64) -> bool {
    *value == 0
}

/// The payload of a [`SummaryRecord`]. An idle cluster repeats its payload, which is stored once.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum StoredPayload {
    #[serde(rename = "i")]
    Inline(Bytes),
    /// The payload is that of this epoch, whose record has one of the other variants.
    #[serde(rename = "s")]
    SameAs(Epoch),
    /// The payload differs by `delta` from the inline one of `base_epoch`.
    Delta { base_epoch: Epoch, delta: Bytes },
}

impl MetadataCommand {
    pub fn encode(&self) -> Bytes {
        tagged::encode_with_header(&[COMMAND_FORMAT_VERSION], self).into()
    }

    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        decode_any_version(
            "command",
            COMMAND_FORMAT_VERSION,
            bytes,
            legacy::convert_command,
        )
    }
}

/// Decodes `bytes`, which start with `current_version` or with a version that `convert_legacy` knows.
fn decode_any_version<T: DeserializeOwned>(
    format_name: &str,
    current_version: u8,
    bytes: &[u8],
    convert_legacy: fn(&[u8]) -> Option<io::Result<Vec<u8>>>,
) -> io::Result<T> {
    if let Some(body) = bytes.strip_prefix(&[current_version]) {
        return tagged::decode(body);
    }
    match convert_legacy(bytes) {
        Some(converted) => tagged::decode(&converted?),
        None => Err(io::Error::other(format!(
            "metadata {format_name} has format version {}, but this build supports version {current_version}",
            bytes.first().unwrap_or(&0)
        ))),
    }
}

/// The end of the sequence of summaries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SummaryTail {
    pub latest: Option<EncodedSummary>,
    /// The last epoch whose payload differs from that of its predecessor.
    pub(super) payload_epoch: Epoch,
    /// Set if the record of `payload_epoch` is a delta.
    pub(super) delta_base: Option<DeltaBase>,
    /// That of the record of `latest`.
    #[serde(default, skip_serializing_if = "is_zero")]
    running_time_lag: i64,
}

impl SummaryTail {
    pub fn next_epoch(&self) -> Epoch {
        count_epochs(self.latest.as_ref().map(|summary| summary.epoch))
    }

    /// Returns the running time of the latest record.
    pub fn get_running_time(&self) -> Option<u64> {
        let sealed_at = self.latest.as_ref()?.sealed_at;
        Some(sealed_at.saturating_sub_signed(self.running_time_lag))
    }

    /// Returns the last inline payload.
    fn get_delta_base(&self) -> Option<DeltaBase> {
        self.delta_base.clone().or_else(|| {
            Some(DeltaBase {
                epoch: self.payload_epoch,
                payload: self.latest.as_ref()?.payload.clone(),
                delta_bytes: 0,
            })
        })
    }

    /// Returns the record that appends `summary`, with a `sealed_at` and a `running_time` that do not decrease.
    pub fn build_record(
        &self,
        summary: &SummaryOffer,
        seal_time: ClusterTime,
        running_time: Option<u64>,
    ) -> SummaryRecord {
        let latest = self.latest.as_ref();
        let (sealed_at, is_time_confirmed) = match seal_time {
            ClusterTime::Confirmed { latest, .. } => (latest, true),
            ClusterTime::Estimated(time) => (time, false),
        };
        let sealed_at = sealed_at.max(latest.map_or(0, |latest| latest.sealed_at));
        let running_time = running_time
            .max(self.get_running_time())
            .unwrap_or(sealed_at);
        SummaryRecord {
            epoch: summary.epoch,
            sealed_at,
            is_time_confirmed,
            running_time_lag: sealed_at as i64 - running_time as i64,
            payload: self.encode_payload(&summary.payload, true),
        }
    }

    /// Returns the stored form of the next summary's `payload`, which is a delta only if `allows_deltas`.
    fn encode_payload(&self, payload: &Bytes, allows_deltas: bool) -> StoredPayload {
        let is_recent = |base: &DeltaBase| base.epoch + MAX_DELTA_BASE_AGE >= self.next_epoch();
        if (self.latest.as_ref()).is_some_and(|latest| latest.payload == payload)
            && self.delta_base.as_ref().is_none_or(is_recent)
        {
            StoredPayload::SameAs(self.payload_epoch)
        } else if allows_deltas
            && let Some(base) = self.get_delta_base().filter(is_recent)
            && let Some(delta) = base.compute_delta(payload)
        {
            let base_epoch = base.epoch;
            StoredPayload::Delta { base_epoch, delta }
        } else {
            StoredPayload::Inline(payload.clone())
        }
    }

    /// Appends `summary` of another cluster, and returns its record. The first may have any epoch.
    ///
    /// Its time counts as unconfirmed, so that `max_age` does not prune an old backup at once.
    /// Each replica imports by itself, so the record must depend only on the summaries and `allows_deltas`.
    pub(super) fn import_summary(
        &mut self,
        summary: EncodedSummary,
        allows_deltas: bool,
    ) -> SummaryRecord {
        let record = SummaryRecord {
            epoch: summary.epoch,
            sealed_at: summary.sealed_at,
            is_time_confirmed: false,
            running_time_lag: 0,
            payload: self.encode_payload(&summary.payload, allows_deltas),
        };
        self.apply_record(&record);
        record
    }

    /// Appends `record` and returns its summary.
    ///
    /// # Panics
    ///
    /// Panics unless `record` is for [`Self::next_epoch`].
    pub fn append_record(&mut self, record: &SummaryRecord) -> EncodedSummary {
        assert_eq!(
            record.epoch,
            self.next_epoch(),
            "the epoch of a summary must be next_epoch"
        );
        self.apply_record(record)
    }

    fn apply_record(&mut self, record: &SummaryRecord) -> EncodedSummary {
        self.running_time_lag = record.running_time_lag;
        let payload = match &record.payload {
            StoredPayload::Inline(payload) => {
                (self.payload_epoch, self.delta_base) = (record.epoch, None);
                payload.clone()
            }
            StoredPayload::Delta { base_epoch, delta } => {
                let mut base = (self.get_delta_base().filter(|it| it.epoch == *base_epoch))
                    .expect("base_epoch must have the last inline payload");
                let payload = apply_delta(&base.payload, delta);
                base.delta_bytes += delta.len();
                (self.payload_epoch, self.delta_base) = (record.epoch, Some(base));
                payload
            }
            StoredPayload::SameAs(_) => {
                self.latest
                    .take()
                    .expect("epoch 0 has an inline payload")
                    .payload
            }
        };
        self.latest
            .insert(EncodedSummary {
                epoch: record.epoch,
                sealed_at: record.sealed_at,
                payload,
            })
            .clone()
    }
}

/// The replicated state. Earlier summaries are read from the log itself.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MetadataState {
    pub view: Option<Arc<ClusterView>>,
    /// 0 until a [`MetadataCommand::Initialize`], which follows the summaries of an imported log.
    /// An import for a bundle of release 0.1.0 or 0.2.0 has the cluster id instead, and no such command.
    pub history_id: u64,
    pub summaries: SummaryTail,
}

/// What a command has added to the state.
pub enum MetadataChange {
    Initialized,
    View(Arc<ViewDelta>),
    Summary(EncodedSummary),
}

impl StateMachine for MetadataState {
    type Output = MetadataChange;

    fn encode_state(&self) -> Vec<u8> {
        tagged::encode_with_header(&[STATE_FORMAT_VERSION], self)
    }

    fn decode_state(bytes: &[u8]) -> io::Result<Self> {
        decode_any_version("state", STATE_FORMAT_VERSION, bytes, legacy::convert_state)
    }

    fn apply(&mut self, _index: u64, command: &Bytes) -> io::Result<MetadataChange> {
        Ok(match MetadataCommand::decode(command)? {
            MetadataCommand::Initialize { view, history_id } => {
                assert_eq!(self.history_id, 0, "history_id must be set only once");
                (self.view, self.history_id) = (Some(view), history_id);
                MetadataChange::Initialized
            }
            MetadataCommand::ChangeView(delta) => {
                delta.apply_to(Arc::make_mut(
                    self.view.as_mut().expect("the view is initialized first"),
                ));
                MetadataChange::View(delta)
            }
            MetadataCommand::AppendSummary(record) => {
                MetadataChange::Summary(self.summaries.append_record(&record))
            }
        })
    }
}
