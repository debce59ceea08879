//! A deterministic timely dataflow runtime that advances in sealed rounds.
