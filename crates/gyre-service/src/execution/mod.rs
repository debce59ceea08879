//! The messages of the Worker service.

mod message;

pub use message::{
    DigestPage, ExchangeMessage, Fragment, Fragments, RoundPosition, SentHop, WorkerMessage,
    WorkerReply,
};
