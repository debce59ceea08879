//! Scenarios for the controller, in virtual time.

mod failures;
mod membership;
mod model;
mod stragglers;
