//! Runs a dataflow job on a cluster: transport, placement, checkpoints and recovery.
