//! Runs the checker against real processes.
//!
//! `GYRE_PLANTED_BINARY` names a `gyre` that was built with `gyre-cluster/planted-bugs`.

mod cluster;
mod directed_faults;
mod planted_bugs;
