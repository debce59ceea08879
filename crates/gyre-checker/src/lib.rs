//! Records what the clients of a cluster see, and checks the record against each promise.
//!
//! The checker uses only the HTTP API, the data model and the reference. It must not depend on the
//! client library, the server or the cluster, so that a mistake in them cannot hide itself.

pub mod check;
pub mod cluster;
pub mod history;
pub mod local_run;
pub mod record;
pub mod saved_log;
