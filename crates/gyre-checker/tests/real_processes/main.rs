//! Runs the checker against real processes.
//!
//! `GYRE_INJECTED_BINARY` names a `gyre` that was built with `gyre-node/injected-bugs`.

mod cluster;
mod directed_faults;
mod injected_bugs;
