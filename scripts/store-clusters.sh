#!/usr/bin/env bash
# Stores the clusters of the current version in `tests/stored*` of two crates. Run it once per release.
set -euo pipefail
cd "$(dirname "$0")/.."

binary_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")/debug
cargo build --locked --workspace --bin gyre --bin stored-job \
    --example store_social_cluster --example store_job_cluster
cd crates/gyre
CARGO_BIN_EXE_gyre=$binary_directory/gyre "$binary_directory/examples/store_social_cluster"
cd ../gyre-job-tests
"$binary_directory/examples/store_job_cluster" "$binary_directory/stored-job"
