//! The files of a run: what the clients saw, and which faults were injected.
//!
//! `history.jsonl` has a [`Header`] and then one [`Record`] per line. Times are microseconds of
//! the recorder's monotonic clock.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use gyre_model::api::{GroupDetails, GroupRow, PathReply, RankReply};
use gyre_model::{
    AccountId, CommunityRow, Epoch, Event, JobSettings, Summary, ViewDefinition, ViewRule,
};
use serde::{Deserialize, Serialize};

/// The version of the history format.
pub const FORMAT_VERSION: u32 = 4;

/// The name of the history in a run's directory.
pub const HISTORY_FILE: &str = "history.jsonl";

/// The accounts that the recorder uses. No other client may connect them to other accounts.
pub const OWN_ACCOUNTS: Range<AccountId> = 18_000_000_000_000_000_000..18_000_000_000_000_000_128;

/// The author of each batch's first event, a message whose one topic is the batch's name.
pub const MARKER_ACCOUNT: AccountId = OWN_ACCOUNTS.start;

/// The conditions of the recorder's views.
pub const VIEW_CONDITIONS: [&str; 3] = [
    "in_degree + out_degree <= 4",
    "in_degree >= 1 and rank_units < 4000 * in_degree",
    "rank_units > 0 and out_degree <> 2",
];

/// Returns the view with the condition at `index` of [`VIEW_CONDITIONS`].
pub fn create_view(index: usize) -> ViewDefinition {
    ViewDefinition {
        name: format!("checker-{index}"),
        rule: ViewRule::new(VIEW_CONDITIONS[index]),
    }
}

/// Microseconds since the recorder started.
pub type Time = u64;

/// One second in units of [`Time`].
pub const SECOND: Time = 1_000_000;

/// The first line of a history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    /// The recorder's [`FORMAT_VERSION`]. Earlier ones only have fewer kinds of records.
    pub format_version: u32,
    /// The wall clock at time 0. It also starts the names of this run's batches and producers.
    pub started_at_unix_ms: u64,
    /// The job's settings, unless the history has an [`Operation::JobVersion`].
    pub settings: JobSettings,
}

/// One request and its reply, or one event of a subscription.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// A time before the request was sent.
    pub invoked_at: Time,
    /// A time after the reply was received.
    pub completed_at: Time,
    /// The index of the node that was asked.
    pub node: usize,
    /// What was asked and answered.
    pub operation: Operation,
}

/// The reply to a request.
pub type Reply<T> = Result<T, Failure>;

/// A reply other than 200.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// The HTTP status, or `None` if no whole reply arrived.
    pub status: Option<u16>,
    /// The error code, or a description of the transport error.
    pub code: String,
}

impl Failure {
    /// Returns whether the API promises that a write with this reply saved nothing.
    pub fn is_refusal(&self) -> bool {
        matches!(self.status, Some(400..=499)) || self.status == Some(503) && self.code == "refused"
    }
}

/// The kinds of records.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Operation {
    /// One attempt to save `batch`.
    Append {
        batch: SentBatch,
        reply: Reply<Receipt>,
    },
    /// A producer asked for its position after `acknowledged_count` receipts.
    ProducerPosition {
        acknowledged_count: u64,
        reply: Reply<ProducerPosition>,
    },
    /// A request to seal the open epoch, which the reply names.
    Seal { reply: Reply<Epoch> },
    /// A request to delete the epochs before `before_epoch` is about to be sent.
    Prune { before_epoch: Epoch },
    /// A request for the latest summary with a token that has been revoked.
    RevokedRead { reply: Reply<()> },
    /// A `complete` event, where the subscription had to continue with `expected_epoch`.
    Announcement {
        expected_epoch: Epoch,
        summary: SeenSummary,
    },
    /// A request for the summary of `epoch`, or of `latest`.
    Summary {
        epoch: Option<Epoch>,
        reply: Reply<SeenSummary>,
    },
    /// A request for one account at `epoch`, or at `latest`.
    Account {
        epoch: Option<Epoch>,
        account: AccountId,
        reply: Reply<AccountRow>,
    },
    /// Any other query at `epoch`, or at `latest`, with all its pages.
    Query {
        epoch: Option<Epoch>,
        query: Query,
        reply: Reply<Answer>,
    },
    /// A provisional result. A subscription had delivered all epochs below `first_incomplete_epoch`.
    Provisional {
        first_incomplete_epoch: Epoch,
        label: Label,
    },
    /// The job has `settings` from `first_epoch` on.
    JobVersion {
        first_epoch: Epoch,
        settings: Box<JobSettings>,
    },
    /// A sample of `/v1/status`.
    Status(Status),
    /// A sample of one node's counters of restored bytes, by worker of the active deployment.
    RestoredBytes(BTreeMap<u32, u64>),
    /// After the load, the last batches were not saved and completed in time.
    CompletionTimeout,
    /// After the load, the nodes did not return all summaries in time.
    RereadTimeout,
    /// Any other request, or a subscription, failed.
    Failed { path: String, failure: Failure },
}

/// A batch as it was sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SentBatch {
    /// A name that only retries of this batch share.
    pub name: String,
    /// The producer and the sequence, unless the batch is anonymous.
    pub producer: Option<(String, u64)>,
    /// The events, starting with the marker.
    pub events: Vec<Event>,
    /// Whether the batch has a malformed line or a wrong sequence, and so must be refused.
    pub is_invalid: bool,
}

/// The position at which a batch was saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the API")]
pub struct Receipt {
    pub epoch: Epoch,
    pub partition: u32,
    pub offset: u64,
    pub event_count: u64,
}

/// What the cluster has saved about a producer. A batch's cursor is its sequence.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the API")]
pub struct ProducerPosition {
    pub next_sequence: u64,
    pub cursor: Option<String>,
}

/// A query below `/v1/epochs/{epoch}`, other than that for one account.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants are routes of the API")]
pub enum Query {
    Community(AccountId),
    Members(AccountId),
    Followers(AccountId),
    Following(AccountId),
    Seeds,
    Export,
    Changes,
    /// The view with this index in [`VIEW_CONDITIONS`].
    View(usize),
    /// The rank from this seed, with the default parameters.
    Rank(AccountId),
    Path(AccountId, AccountId),
}

/// The reply to a [`Query`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The epoch that it names.
    pub epoch: Epoch,
    /// Its content.
    pub rows: Rows,
}

/// The content of an [`Answer`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Rows {
    /// A community with its topics.
    Community(CommunityRow),
    /// The ids of all pages, sorted. Of the seeds, only the recorder's.
    Accounts(Vec<AccountId>),
    /// The digests of an export's accounts, or of an earlier export with all changes applied.
    Digests { communities: u64, rank: u64 },
    /// The recorder's groups in a view, and the first of them with its topics.
    Groups {
        groups: Vec<GroupRow>,
        first_group: Option<GroupDetails>,
    },
    /// A view overflows.
    Overflow,
    /// The reply to [`Query::Rank`].
    Rank(RankReply),
    /// The reply to [`Query::Path`].
    Path(PathReply),
}

/// A summary that a node returned.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SeenSummary {
    /// The epoch that it names.
    pub epoch: Epoch,
    /// A hash of all its fields.
    pub fingerprint: u64,
    /// The summary, in the first record with this fingerprint.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub body: Option<Box<Summary>>,
}

/// The reply to an account query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the API")]
pub struct AccountRow {
    pub status: String,
    pub epoch: Epoch,
    pub account: String,
    pub community: String,
    pub community_size: u64,
    pub rank_units: u64,
    pub in_degree: u64,
    pub out_degree: u64,
}

/// The label of a provisional result. A field is `None` if the reply lacked it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the API")]
pub struct Label {
    pub status: Option<String>,
    pub epoch: Option<Epoch>,
    pub iteration: Option<u64>,
}

/// The checked part of a status reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the API")]
pub struct Status {
    pub has_quorum: bool,
    pub open_epoch: Option<Epoch>,
    pub complete_epoch: Option<Epoch>,
    pub redundancy: String,
    pub checkpoint_epoch: Option<Epoch>,
    #[serde(default)]
    pub oldest_epoch: Epoch,
    pub partition_count: u32,
    pub nodes: Vec<Member>,
}

/// One entry of [`Status::nodes`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the API")]
pub struct Member {
    /// The index of the URL that ends in `http_address`, which the recorder adds.
    #[serde(default)]
    pub node: Option<usize>,
    #[serde(default, skip_serializing)]
    pub http_address: String,
    pub pid: Option<u32>,
    pub state: String,
    pub workers: Vec<u32>,
    pub zone: Option<String>,
    #[serde(default)]
    pub role: String,
    #[serde(default)]
    pub is_metadata_replica: bool,
    #[serde(default)]
    pub partitions: Vec<u32>,
}

impl Member {
    /// Returns whether the node is live and not draining.
    pub fn is_available(&self) -> bool {
        matches!(self.state.as_str(), "up" | "slow")
    }
}

/// One line of `faults.jsonl`, which the script that injects a fault writes just before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// Any name. The report groups faults by it.
    pub kind: String,
    /// The indexes of the affected nodes.
    pub nodes: Vec<usize>,
    /// The wall clock of the recorder's machine.
    pub unix_ms: u64,
}

/// A whole run.
#[derive(Clone, Debug)]
pub struct History {
    /// The first line.
    pub header: Header,
    /// The records, in the order of `completed_at`.
    pub records: Vec<Record>,
    /// The faults, in the order of their times.
    pub faults: Vec<Fault>,
}

impl History {
    /// Reads the history and the optional faults in `directory`. The recorder may still be running.
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(HISTORY_FILE);
        let text =
            std::fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"))?;
        let mut lines = text
            .split_inclusive('\n')
            .filter(|line| line.ends_with('\n'));
        let header: Header = serde_json::from_str(lines.next().context("the history is empty")?)?;
        ensure!(
            (2..=FORMAT_VERSION).contains(&header.format_version),
            "format_version is {}, expected 2 to {FORMAT_VERSION}",
            header.format_version,
        );
        let mut records = lines
            .map(serde_json::from_str)
            .collect::<Result<Vec<Record>, _>>()?;
        records.sort_by_key(|record| record.completed_at);
        let text = match std::fs::read_to_string(directory.join("faults.jsonl")) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            result => result?,
        };
        let faults = text
            .lines()
            .map(serde_json::from_str)
            .collect::<Result<Vec<Fault>, _>>();
        let mut faults = faults.context("invalid line in faults.jsonl")?;
        faults.sort_by_key(|fault| fault.unix_ms);
        Ok(Self {
            header,
            records,
            faults,
        })
    }

    /// Returns the highest epoch that any reply called complete, or 0.
    pub fn find_last_epoch(&self) -> Epoch {
        self.records
            .iter()
            .filter_map(Record::get_complete_epoch)
            .max()
            .unwrap_or(0)
    }

    /// Returns the settings of each job version by its first epoch, including epoch 0.
    pub fn list_job_versions(&self) -> BTreeMap<Epoch, &JobSettings> {
        let mut versions = BTreeMap::from([(0, &self.header.settings)]);
        for record in &self.records {
            if let Operation::JobVersion {
                first_epoch,
                settings,
            } = &record.operation
            {
                versions.insert(*first_epoch, settings);
            }
        }
        versions
    }

    /// Returns each fault with the times from it until the next one.
    pub fn list_fault_windows(&self) -> impl Iterator<Item = (&Fault, Range<Time>)> {
        let get_time =
            |fault: &Fault| fault.unix_ms.saturating_sub(self.header.started_at_unix_ms) * 1000;
        self.faults.iter().enumerate().map(move |(index, fault)| {
            (
                fault,
                get_time(fault)..self.faults.get(index + 1).map_or(Time::MAX, get_time),
            )
        })
    }

    /// Returns the status samples of nodes that had a quorum.
    pub fn list_statuses(&self) -> impl DoubleEndedIterator<Item = (&Record, &Status)> {
        self.records
            .iter()
            .filter_map(|record| match &record.operation {
                Operation::Status(status) if status.has_quorum => Some((record, status)),
                _ => None,
            })
    }
}

impl Record {
    /// Returns the summary in the reply, if any.
    pub fn get_summary(&self) -> Option<&SeenSummary> {
        match &self.operation {
            Operation::Announcement { summary, .. }
            | Operation::Summary {
                reply: Ok(summary), ..
            } => Some(summary),
            _ => None,
        }
    }

    /// Returns the epoch that the reply called complete, if any.
    pub fn get_complete_epoch(&self) -> Option<Epoch> {
        match &self.operation {
            Operation::Account { reply: Ok(row), .. } => Some(row.epoch),
            Operation::Query {
                reply: Ok(answer), ..
            } => Some(answer.epoch),
            _ => self.get_summary().map(|summary| summary.epoch),
        }
    }
}
