//! An allocator that counts the live heap bytes.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use mimalloc::MiMalloc;

/// A thread publishes its count once it is this far from zero, so that threads rarely contend.
const FLUSH_BYTES: i64 = 1 << 16;

static LIVE_BYTES: AtomicI64 = AtomicI64::new(0);
static PEAK_BYTES: AtomicI64 = AtomicI64::new(0);

thread_local!(static PENDING_BYTES: Cell<i64> = const { Cell::new(0) });

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn count_bytes(difference: i64) {
    let pending = PENDING_BYTES.get() + difference;
    if pending.abs() < FLUSH_BYTES {
        PENDING_BYTES.set(pending);
    } else {
        PENDING_BYTES.set(0);
        PEAK_BYTES.fetch_max(LIVE_BYTES.fetch_add(pending, Relaxed) + pending, Relaxed);
    }
}

// SAFETY: Every call is forwarded unchanged to `MiMalloc`, and counting does not allocate.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_bytes(layout.size() as i64);
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count_bytes(-(layout.size() as i64));
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count_bytes(new_size as i64 - layout.size() as i64);
        unsafe { MiMalloc.realloc(pointer, layout, new_size) }
    }
}

/// Returns the live bytes, and their peak since the last call.
pub fn take_usage() -> (i64, i64) {
    let live_bytes = LIVE_BYTES.load(Relaxed);
    (live_bytes, PEAK_BYTES.swap(live_bytes, Relaxed))
}
