//! The heap and the CPU time of each worker's thread.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::Mutex;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use mimalloc::MiMalloc;

/// The heap of one thread, on its own cache line.
#[repr(align(128))]
struct Counter {
    live_bytes: AtomicI64,
    peak_bytes: AtomicI64,
}

/// By owner. Owner 0 stands for all threads other than workers, and is not counted.
static COUNTERS: [Counter; 256] = [const {
    Counter {
        live_bytes: AtomicI64::new(0),
        peak_bytes: AtomicI64::new(0),
    }
}; 256];

/// The CPU clock of each owner from 1.
static CLOCKS: Mutex<Vec<libc::clockid_t>> = Mutex::new(Vec::new());

thread_local!(static OWNER: Cell<u8> = const { Cell::new(0) });

/// Stores the owner in one byte after each allocation, because a batch is freed by its receiver.
struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn count_bytes(owner: u8, difference: i64) {
    if owner != 0 {
        let counter = &COUNTERS[usize::from(owner)];
        let live_bytes = counter.live_bytes.fetch_add(difference, Relaxed) + difference;
        if live_bytes > counter.peak_bytes.load(Relaxed) {
            counter.peak_bytes.store(live_bytes, Relaxed);
        }
    }
}

fn extend_layout(layout: Layout) -> Layout {
    Layout::from_size_align(layout.size() + 1, layout.align()).expect("the layout is too large")
}

/// # Safety
///
/// `pointer` must be null or have `size + 1` writable bytes.
unsafe fn assign_owner(pointer: *mut u8, size: usize) -> *mut u8 {
    if !pointer.is_null() {
        unsafe { pointer.add(size).write(OWNER.get()) };
        count_bytes(OWNER.get(), size as i64);
    }
    pointer
}

// SAFETY: Every call reaches `MiMalloc` with one more byte, which the caller never accesses.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { assign_owner(MiMalloc.alloc(extend_layout(layout)), layout.size()) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe {
            count_bytes(*pointer.add(layout.size()), -(layout.size() as i64));
            MiMalloc.dealloc(pointer, extend_layout(layout));
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe {
            count_bytes(*pointer.add(layout.size()), -(layout.size() as i64));
            let pointer = MiMalloc.realloc(pointer, extend_layout(layout), new_size + 1);
            assign_owner(pointer, new_size)
        }
    }
}

/// Counts the calling thread as a worker from now on.
pub fn register_worker() {
    let (mut clocks, mut clock) = (CLOCKS.lock().unwrap(), 0);
    // SAFETY: The calling thread is alive, and `clock` is valid during the call.
    let result = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) };
    assert_eq!(result, 0, "pthread_getcpuclockid failed");
    clocks.push(clock);
    OWNER.set(u8::try_from(clocks.len()).expect("worker_count exceeds 255"));
}

/// Returns the CPU time of each worker so far, in order of registration.
pub fn list_cpu_times() -> Vec<Duration> {
    let read_clock = |&clock: &libc::clockid_t| {
        let mut time = libc::timespec {
            tv_sec: 0,
            tv_nsec: 0,
        };
        // SAFETY: `time` is valid during the call.
        let result = unsafe { libc::clock_gettime(clock, &mut time) };
        assert_eq!(result, 0, "clock_gettime failed");
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    };
    CLOCKS.lock().unwrap().iter().map(read_clock).collect()
}

/// Returns the live bytes of each worker, and their peaks since the last call.
pub fn take_heap_usage() -> (Vec<i64>, Vec<i64>) {
    let take_counter = |counter: &Counter| {
        let live_bytes = counter.live_bytes.load(Relaxed);
        (live_bytes, counter.peak_bytes.swap(live_bytes, Relaxed))
    };
    COUNTERS.iter().map(take_counter).unzip()
}
