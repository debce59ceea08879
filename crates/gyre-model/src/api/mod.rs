//! The request and reply bodies of the HTTP API.

mod error;
mod input;
mod provisional;
mod results;
mod status;

pub use error::*;
pub use input::*;
pub use provisional::*;
pub use results::*;
pub use status::*;
