//! The messages of the Worker service.

mod message;

pub use message::{
    DigestPage, ExchangeMessage, Fragment, RoundPosition, WorkerMessage, WorkerReply,
};
