//! The resource usage of this process.

use std::alloc::{GlobalAlloc, Layout};
use std::io;
use std::sync::atomic::{AtomicIsize, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use gyre_dataflow::MappingEvent;
use mimalloc::MiMalloc;

use crate::operators::{count_operator_bytes, get_current_tag};

/// A counter on its own cache line.
#[repr(align(128))]
struct Counter(AtomicIsize);

/// Each thread has its own counter, which attributes memory and does not slow allocation.
static COUNTERS: [Counter; 2048] = [const { Counter(AtomicIsize::new(0)) }; 2048];
static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static COUNTER: &'static Counter = &COUNTERS[THREAD_COUNT.fetch_add(1, Relaxed) % COUNTERS.len()];
}

fn count_bytes(tag: u8, difference: isize) {
    count_operator_bytes(tag, difference);
    COUNTER.with(|counter| counter.0.fetch_add(difference, Relaxed));
}

/// The product's allocator, counting the bytes in use. Resident memory would also include what the
/// allocator retains of the benchmark's own input.
struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Returns `layout` with one more byte, which holds the tag of the allocating operator.
fn add_tag_byte(layout: Layout) -> Layout {
    Layout::from_size_align(layout.size() + 1, layout.align()).expect("the size exceeds isize")
}

/// Counts `block`, and stores the current tag after its first `size` bytes.
///
/// # Safety
///
/// `block` must be null, or writable for `size + 1` bytes.
unsafe fn register_block(block: *mut u8, size: usize) -> *mut u8 {
    if !block.is_null() {
        count_bytes(get_current_tag(), size as isize);
        // SAFETY: The caller provides the byte.
        unsafe { block.add(size).write(get_current_tag()) };
    }
    block
}

// SAFETY: Every method calls that of `MiMalloc`, and each block has one more byte than its user sees.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller upholds the contract of `alloc`.
        unsafe { register_block(MiMalloc.alloc(add_tag_byte(layout)), layout.size()) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: The caller upholds the contract of `dealloc`.
        unsafe {
            count_bytes(*pointer.add(layout.size()), -(layout.size() as isize));
            MiMalloc.dealloc(pointer, add_tag_byte(layout));
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: The caller upholds the contract of `realloc`.
        unsafe {
            count_bytes(*pointer.add(layout.size()), -(layout.size() as isize));
            let block = MiMalloc.realloc(pointer, add_tag_byte(layout), new_size + 1);
            register_block(block, new_size)
        }
    }
}

/// Counts the memory of a large array, for the operator that changes its size.
pub fn count_mapping(event: MappingEvent) -> bool {
    if let MappingEvent::Resize(difference) = event {
        count_bytes(get_current_tag(), difference);
    }
    true
}

/// Returns the number of allocated bytes that have not been freed.
pub fn count_heap_bytes() -> isize {
    COUNTERS.iter().map(|counter| counter.0.load(Relaxed)).sum()
}

/// The usage of one thread, readable from any other.
pub struct ThreadUsage {
    counter: &'static Counter,
    clock: libc::clockid_t,
}

impl ThreadUsage {
    pub fn current() -> Self {
        let mut clock = 0;
        // SAFETY: The calling thread is alive, and `clock` is valid for the duration of the call.
        let result = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) };
        assert_eq!(result, 0, "pthread_getcpuclockid failed");
        let counter = COUNTER.with(|counter| *counter);
        Self { counter, clock }
    }

    /// Returns the bytes that the thread has allocated, less those that it has freed.
    pub fn count_heap_bytes(&self) -> isize {
        self.counter.0.load(Relaxed)
    }

    /// Returns the user and system time of the thread, which must not have ended.
    pub fn get_cpu_time(&self) -> Duration {
        let mut time = libc::timespec {
            tv_sec: 0,
            tv_nsec: 0,
        };
        // SAFETY: `time` is a valid `timespec` for the duration of the call.
        let result = unsafe { libc::clock_gettime(self.clock, &mut time) };
        let error = io::Error::last_os_error();
        assert_eq!(result, 0, "clock_gettime failed: {error}");
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }
}
