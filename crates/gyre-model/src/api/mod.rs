//! The request and reply bodies of the HTTP API.

mod activation;
mod changes;
mod deployment;
mod error;
mod history;
mod input;
mod named_results;
mod provisional;
mod results;
mod settings;
mod status;
mod traversal;
mod views;

pub use activation::*;
pub use changes::*;
pub use deployment::*;
pub use error::*;
pub use history::*;
pub use input::*;
pub use named_results::*;
pub use provisional::*;
pub use results::*;
pub use settings::*;
pub use status::*;
pub use traversal::*;
pub use views::*;
