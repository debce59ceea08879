//! The synthetic standard load.
