//! Measures the time per record to save, read and merge runs.
//!
//! `cargo run --release -p gyre-checkpoint --features testing --example run_speed`

use gyre_checkpoint::SLICE_LENGTH;
use gyre_checkpoint::testing::*;
use gyre_fs::OsFileSystem;

fn main() {
    const LIVE_COUNT: u64 = 12_000_000;
    const CHANGE_COUNT: u64 = 500_000;
    fn measure<T>(name: &str, record_count: u64, run: impl FnOnce() -> T) -> T {
        let start = std::time::Instant::now();
        let result = run();
        let elapsed = start.elapsed();
        println!(
            "{name}: {elapsed:.1?}, {} ns per record",
            elapsed.as_nanos() as u64 / record_count
        );
        result
    }
    let hash = |number: u64| xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
    let create_change = |index: u64| {
        let key = hash(index % LIVE_COUNT);
        (
            (key % 32) as u8,
            key.to_be_bytes().to_vec(),
            Some(index.to_le_bytes()[..3].to_vec()),
        )
    };
    let root = tempfile::tempdir().unwrap();
    let directory = create_directory(OsFileSystem::new(root.path()).unwrap());
    let mut runs = Vec::new();
    let delta = build_delta(0, (0..LIVE_COUNT).map(create_change));
    measure("save all", LIVE_COUNT, || {
        save_delta(&directory, &mut runs, &delta, SLICE_LENGTH)
    });
    for epoch in 1..=8 {
        let indexes = (0..CHANGE_COUNT).map(|index| hash(epoch * CHANGE_COUNT + index));
        let delta = build_delta(epoch, indexes.map(create_change));
        measure("save delta", CHANGE_COUNT, || {
            save_delta(&directory, &mut runs, &delta, SLICE_LENGTH)
        });
    }
    println!(
        "base {} bytes, delta {} bytes",
        runs[0].byte_count, runs[1].byte_count
    );
    for run_count in [1, 9] {
        let mut count = 0;
        let read = || visit_records(&directory, &runs[..run_count], |_, _, _| count += 1);
        measure(&format!("read {run_count} runs"), LIVE_COUNT, read);
        assert_eq!(count, LIVE_COUNT);
    }
    measure("merge 4 deltas", 4 * CHANGE_COUNT, || {
        merge_runs(&directory, &runs[1..5], SLICE_LENGTH)
    });
    measure("merge all", LIVE_COUNT + 8 * CHANGE_COUNT, || {
        merge_runs(&directory, &runs, SLICE_LENGTH)
    });
}
