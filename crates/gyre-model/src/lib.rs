//! The data model of the social job, shared by the server, the clients and the reference.
//!
//! This crate performs no I/O and contains no graph algorithm.
//!
//! ```
//! use gyre_model::{EventBatch, GraphEvent, parse_json_lines};
//!
//! let writer = parse_json_lines(br#"{"type":"follow","source":1,"target":"2"}"#)?;
//! let payload = writer.finish();
//! let events: Vec<_> = EventBatch::new(&payload)?.graph_events().collect();
//! assert_eq!(events, [GraphEvent::Follow { source: 1, target: 2 }]);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

pub mod api;
mod arithmetic;
mod batch;
mod duration;
mod event;
mod json_lines;
mod settings;
mod summary;
mod summary_payload;
pub mod text_format;
mod views;

pub use arithmetic::{dither, fnv1a_64, mix, normalize_rank, weight};
pub use batch::{
    BATCH_CONTENT_TYPE, BatchError, BatchWriter, EventBatch, GraphEvents, MAX_SORTED_BATCH_EVENTS,
    Message, Messages, Topics, encode_sorted_batch,
};
pub use duration::parse_duration;
pub use event::{
    AccountId, Epoch, Event, GraphEvent, MAX_BATCH_BYTES, MAX_TOPIC_BYTES, MAX_TOPICS_PER_MESSAGE,
    TopicError,
};
pub use json_lines::{
    EventFormat, JSON_LINES_CONTENT_TYPE, JsonEvents, LineError, parse_json_line, parse_json_lines,
    parse_typed_lines, split_typed_lines,
};
pub use settings::{
    EpochSettings, JobSettings, RankScale, RankSettings, RetentionSettings, SettingsError,
    TrendingSettings,
};
pub use summary::{CommunityRow, Digests, RankRow, Summary, SummaryContent, TopicCount};
pub use summary_payload::{StateDigest, StateDigests, SummaryDecodeError, SummaryPayload};
pub use views::{
    BinaryOperator, Column, ConditionError, Expression, MAX_DEGREE_SUM_LIMIT, MAX_VIEW_COUNT,
    ViewCatalog, ViewDefinition, ViewRule, ViewSummary, ViewTotals, parse_condition,
};
