//! The HTTP API of a Gyre node.
//!
//! [`create_router`] combines the routes that every job has (ingest, sealing, summaries,
//! subscriptions, status, probes, metrics and membership) with those of the job's results.
//! [`serve`] runs the router on a socket.

mod access;
mod body;
mod calls;
mod change_feed;
mod connection;
mod dashboard;
mod download;
mod epoch_request;
mod epochs;
mod error;
mod extract;
mod history;
mod job;
mod job_catalog;
mod limited_work;
mod log_scan;
mod metrics;
mod openapi;
mod page_limit;
mod request_check;
mod results;
mod routes;
mod settings;
mod social;
mod spool;
mod tokens;

pub use connection::{ReplyBudget, SpareMemory, TlsError, create_tls_acceptor, serve};
pub use epoch_request::CompleteEpoch;
pub use epochs::EpochTracker;
pub use error::ApiError;
use history::HistoryAccess;
use job::{EncodedBatch, JobContext};
pub use job_catalog::check_new_job;
use results::{JobApi, SubscriptionEncoder};
pub use routes::{
    ClusterDescription, HistoryDescription, NodeCertificates, ServerConfig, convert_regions,
    create_router, describe_regions,
};
pub use settings::{list_job_values, parse_setting};
pub use tokens::{
    AccessConfig, TOKEN_ID_LENGTH, TokenScope, Tokens, format_token_key, generate_token, hash_token,
};
