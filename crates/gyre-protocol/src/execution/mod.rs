//! The messages of the Worker service.

mod message;

pub use message::{
    DigestPage, ExchangeMessage, Fragment, Fragments, MergeMessage, MergeSection, RoundPosition,
    SentHop, WorkerMessage, WorkerReply,
};
