//! The limit on the size of an array that a restore grows.
//!
//! A decoded index or block number grows an array, so neither the rest of its record nor the size of
//! the checkpoint is a bound. A worker therefore saves the size of the largest array that it has had.

use std::cell::Cell;
use std::io;

use crate::{CheckpointReader, Iteration, StateDelta, TableDelta, TableId, codec};

/// An array of a restore may be this many times larger, because it can have wider elements.
const MAX_RESTORE_EXPANSION: u64 = 8;

/// A smaller peak is saved as this one, so that the checkpoints of a small state never update it.
const MIN_PEAK_BYTES: u64 = 2 << 20;

thread_local! {
    /// Set during [`limit_restored_arrays`].
    static MAX_ARRAY_BYTES: Cell<u64> = const { Cell::new(u64::MAX) };
    /// The largest array since the last [`ArrayPeak::record_growth`] on this thread.
    static RECENT_PEAK_BYTES: Cell<u64> = const { Cell::new(0) };
}

/// The size of the largest array that a worker or its predecessors have had.
#[derive(Default)]
pub(crate) struct ArrayPeak {
    peak_bytes: u64,
    /// The value in the worker's newest checkpoint.
    saved_bytes: Option<u64>,
}

impl ArrayPeak {
    /// Returns the table of the saved value.
    pub fn get_table_id() -> TableId {
        TableId {
            operator: "\0array_peak".to_owned(),
            iteration: Iteration::ROOT,
            table: 0,
        }
    }

    /// Attributes the recent growth on this thread to this worker.
    #[inline]
    pub fn record_growth(&mut self) {
        self.peak_bytes = self.peak_bytes.max(RECENT_PEAK_BYTES.take());
    }

    /// Adds the peak to `delta`, unless its checkpoint has that value or no state.
    pub fn write(&mut self, delta: &mut StateDelta) {
        self.record_growth();
        self.saved_bytes.take_if(|_| delta.previous_epoch.is_none());
        let peak_bytes = self.peak_bytes.max(MIN_PEAK_BYTES);
        if !delta.tables.is_empty() && self.saved_bytes.replace(peak_bytes) != Some(peak_bytes) {
            let mut table = TableDelta::new(Self::get_table_id());
            table.set_sole_record(&peak_bytes);
            delta.tables.push(table);
        }
    }

    /// Loads the value that [`Self::write`] has saved.
    pub fn restore(&mut self, reader: &mut dyn CheckpointReader) -> io::Result<()> {
        reader.read_table(&Self::get_table_id(), &mut |_, value| {
            let create_error = |error| io::Error::new(io::ErrorKind::InvalidData, error);
            self.peak_bytes = codec::decode(value).map_err(create_error)?;
            self.saved_bytes = Some(self.peak_bytes);
            Ok(())
        })
    }
}

/// Runs `restore`, and limits its arrays to the size that the state of a checkpoint with `peak` can need.
///
/// Checkpoints of release 0.4.0 have no peak and therefore no limit, since any might reject a valid one.
pub(crate) fn limit_restored_arrays<T>(peak: &ArrayPeak, restore: impl FnOnce() -> T) -> T {
    struct LimitGuard(u64);
    impl Drop for LimitGuard {
        fn drop(&mut self) {
            MAX_ARRAY_BYTES.set(self.0);
        }
    }
    let max_bytes = (peak.saved_bytes.unwrap_or(u64::MAX)).saturating_mul(MAX_RESTORE_EXPANSION);
    let _guard = LimitGuard(MAX_ARRAY_BYTES.replace(max_bytes));
    restore()
}

/// Precedes the growth of an array of operator state to `length` elements, also outside a restore.
///
/// # Panics
///
/// Panics during a restore if the worker that wrote the checkpoint had no array of about that size.
/// That fails the restore, whereas a failed allocation would abort the process.
pub fn assert_array_length<T>(length: usize) {
    let byte_count = length.saturating_mul(size_of::<T>()) as u64;
    assert!(
        byte_count <= MAX_ARRAY_BYTES.get(),
        "a malformed record needs an array of {length} elements of {} bytes, but the checkpoint \
         allows {} bytes",
        size_of::<T>(),
        MAX_ARRAY_BYTES.get()
    );
    record_array_length::<T>(length);
}

/// Like [`assert_array_length`], without the limit, for growth by elements that exist.
pub(crate) fn record_array_length<T>(length: usize) {
    let byte_count = length.saturating_mul(size_of::<T>()) as u64;
    RECENT_PEAK_BYTES.set(RECENT_PEAK_BYTES.get().max(byte_count));
}
