//! The from-scratch single-machine run that defines the expected results.
