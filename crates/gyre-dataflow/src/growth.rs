//! Growth of large, long-lived arrays without a copy.
//!
//! Copying an array of many megabytes into new pages stalls its worker, and with it every round.
//! An allocator can avoid that by giving the array address space of its own. That would waste page
//! faults on short-lived buffers, so operators mark the arrays for which it pays.

use std::cell::Cell;
use std::sync::OnceLock;

/// Calls its argument, which reallocates one long-lived array.
pub type ReallocationHook = fn(&mut dyn FnMut());

/// Smaller arrays are cheap to copy.
pub const MIN_HOOKED_BYTES: usize = 1 << 20;

static HOOK: OnceLock<ReallocationHook> = OnceLock::new();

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

/// Lets the process's allocator prepare for each large [`reserve_array`]. The first call wins.
pub fn set_reallocation_hook(hook: ReallocationHook) {
    _ = HOOK.set(hook);
}

/// Raises the capacity of the long-lived `array` to at least `capacity` elements.
///
/// # Panics
///
/// Panics as [`assert_array_length`] does.
pub fn reserve_array<T>(array: &mut Vec<T>, capacity: usize) {
    if capacity <= array.capacity() {
        return;
    }
    assert_array_length::<T>(capacity);
    let additional_count = capacity - array.len();
    match HOOK.get() {
        Some(hook) if capacity.saturating_mul(size_of::<T>()) >= MIN_HOOKED_BYTES => {
            // An array without any capacity would be allocated instead of reallocated.
            array.reserve_exact(usize::from(array.capacity() == 0));
            hook(&mut || array.reserve_exact(additional_count));
        }
        _ => array.reserve_exact(additional_count),
    }
}
