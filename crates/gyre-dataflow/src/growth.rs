//! Growth of large, long-lived arrays without a copy.
//!
//! Copying an array of many megabytes into new pages stalls its worker, and with it every round.
//! An allocator can avoid that by giving the array address space of its own. That would waste page
//! faults on short-lived buffers, so operators mark the arrays for which it pays.

use std::sync::OnceLock;

/// Calls its argument, which reallocates one long-lived array.
pub type ReallocationHook = fn(&mut dyn FnMut());

/// Smaller arrays are cheap to copy.
pub const MIN_HOOKED_BYTES: usize = 1 << 20;

static HOOK: OnceLock<ReallocationHook> = OnceLock::new();

/// Lets the process's allocator prepare for each large [`reserve_array`]. The first call wins.
pub fn set_reallocation_hook(hook: ReallocationHook) {
    _ = HOOK.set(hook);
}

/// Raises the capacity of the long-lived `array` to at least `capacity` elements.
pub fn reserve_array<T>(array: &mut Vec<T>, capacity: usize) {
    if capacity <= array.capacity() {
        return;
    }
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
