//! The replicated input log.

mod message;

pub use gyre_log::partition::{
    AppendRequest, LogError, MAX_CURSOR_LENGTH, MAX_PAYLOAD_LENGTH, MAX_PRODUCER_NAME_LENGTH,
    ProducerSequence, ProducerStatus, Receipt, SavedBatch,
};
pub use message::{
    InputDelivery, LogMessage, LogReply, LogRequest, LogResponse, REQUEST_TIMEOUT, ReadPage,
    ReadRequest,
};
