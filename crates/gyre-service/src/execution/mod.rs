//! The messages of the Worker service.

mod message;

pub use message::{
    DigestPage, ExchangeMessage, ExchangeState, Fragment, RoundPosition, SentHop, WorkerMessage,
    WorkerReply,
};
