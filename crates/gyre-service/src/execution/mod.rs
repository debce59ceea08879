//! The messages of the Worker service.

mod message;

pub use message::{ExchangeMessage, Fragment, RoundPosition, WorkerMessage, WorkerReply};
