//! Rust client of the Gyre HTTP API.
