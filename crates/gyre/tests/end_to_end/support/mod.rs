//! Starting processes, sending requests and checking results.

mod load;

pub use gyre_testing::*;
pub use load::Load;
