//! The limit on the size of an array that a restore grows.

use std::cell::Cell;

/// An array of a restore may take this many bytes, and [`MAX_RESTORE_EXPANSION`] per checkpoint byte.
const MIN_RESTORE_LIMIT_BYTES: u64 = 1 << 30;

/// The densest encodings take about one bit for an element of four bytes.
const MAX_RESTORE_EXPANSION: u64 = 256;

thread_local! {
    /// Set during [`limit_restored_arrays`].
    static MAX_ARRAY_BYTES: Cell<u64> = const { Cell::new(u64::MAX) };
}

/// Runs `restore`, and limits its arrays to the size that a checkpoint of `checkpoint_bytes` can need.
///
/// A decoded index or block number grows an array too, so the rest of its record is no bound.
pub(crate) fn limit_restored_arrays<T>(checkpoint_bytes: u64, restore: impl FnOnce() -> T) -> T {
    struct LimitGuard(u64);
    impl Drop for LimitGuard {
        fn drop(&mut self) {
            MAX_ARRAY_BYTES.set(self.0);
        }
    }
    let max_bytes = (checkpoint_bytes.saturating_mul(MAX_RESTORE_EXPANSION))
        .saturating_add(MIN_RESTORE_LIMIT_BYTES);
    let _guard = LimitGuard(MAX_ARRAY_BYTES.replace(max_bytes));
    restore()
}

/// Returns whether an array may have `length` elements. Outside a restore, every array may.
pub fn is_array_length_allowed<T>(length: usize) -> bool {
    length.saturating_mul(size_of::<T>()) as u64 <= MAX_ARRAY_BYTES.get()
}

/// Panics unless [`is_array_length_allowed`]. That fails the restore, whereas a failed allocation
/// would abort the process.
pub fn assert_array_length<T>(length: usize) {
    assert!(
        is_array_length_allowed::<T>(length),
        "a malformed record needs an array of {length} elements of {} bytes, but the checkpoint's \
         size allows {} bytes",
        size_of::<T>(),
        MAX_ARRAY_BYTES.get()
    );
}
