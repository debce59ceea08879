//! Tests of the whole job against the single-machine reference, under seeded schedules.

mod amplification;
mod changes;
mod datasets;
mod deletions;
mod erasure;
mod example;
mod fixture;
mod idle_work;
mod large_epochs;
mod long_runs;
mod memory;
mod provisional;
mod query_costs;
mod random_streams;
mod rescales;
mod restores;
mod seed_hints;
mod stored_units;
mod traversals;
mod views;
