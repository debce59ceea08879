//! The messages of the Worker service.

mod message;

pub use message::{
    DigestPage, ExchangeMessage, Fragment, Fragments, MergeMessage, MergePayload, MergeRequest,
    MergeSection, PartitionTotals, RoundPosition, SentHop, WorkerMessage, WorkerReply,
};
