//! Compares collections with from-scratch computation under seeded schedules and worker failures.

mod fixture;
mod interpreter;
mod join_closures;
mod loops;
mod random_programs;
mod serde_attributes;
mod state;
