//! One partition of the input log.

mod types;

pub use types::*;
