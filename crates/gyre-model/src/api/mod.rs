//! The request and reply bodies of the HTTP API.

mod error;
mod history;
mod input;
mod provisional;
mod results;
mod status;

pub use error::*;
pub use history::*;
pub use input::*;
pub use provisional::*;
pub use results::*;
pub use status::*;
