//! Keeps a worker's allocations within the node's memory limit.
//!
//! Input is refused long before that, but the memory that an epoch needs cannot be known in
//! advance, and a failover adds a whole worker. Near the limit, a worker therefore allocates from the
//! [overflow](super::Overflow).
//!
//! If the disk is full too, it stops. A stopped worker stalls completion, whereas a killed node would also
//! lose its queries and pass the same load on to the next node. The worker pauses between two steps, and
//! keeps answering queries. If a single step or a restore would exceed the limit, the thread waits inside the allocation.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::{Cell, OnceCell};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use gyre_dataflow::MappingEvent;

use super::MemoryLimit;
use super::large_blocks;
use super::overflow::{AccessScope, Overflow, find_owning_overflow, get_overflow};
use super::page_release::release_free_pages;
use super::shared_budget::{self, CHUNK_BYTES};
use crate::control::MemoryUsage;
use crate::job_crash::WorkerScope;

/// The time between two measurements while a worker is paused or blocked.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The percentage of the limit from which guarded allocations overflow. The rest is for the other
/// threads, and for the overflow's pages that are in use.
const OVERFLOW_PERCENT: u64 = 88;

/// The percentage of the limit that no guarded allocation may exceed.
const BLOCK_PERCENT: u64 = 96;

/// What a thread may allocate after a measurement of its own, however little headroom that leaves.
pub(super) const MIN_BUDGET_BYTES: u64 = 1 << 20;

/// The measurements after which a blocked thread starts to call its [handler](set_block_handler).
const HANDLER_RETRY_COUNT: u32 = 10;

thread_local! {
    /// The bytes that the thread may allocate before it needs the [`shared_budget`]. Frees are not counted.
    static BUDGET_BYTES: Cell<usize> = const { Cell::new(usize::MAX) };
    /// The same for the overflow, which serves the allocations that exceed `BUDGET_BYTES`.
    static OVERFLOW_BUDGET_BYTES: Cell<usize> = const { Cell::new(0) };
    static RELEASE_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
    /// Set during [`MemoryGuard::run`].
    static LIMIT: Cell<Option<MemoryLimit>> = const { Cell::new(None) };
    /// Whether a measurement since the last [`MemoryGuard::run`] began was at the pause level.
    static IS_NEAR_LIMIT: Cell<bool> = const { Cell::new(false) };
    static BLOCK_HANDLER: OnceCell<Box<dyn Fn(MemoryUsage) -> bool>> = const { OnceCell::new() };
}

static AWAITED_BYTES: AtomicU64 = AtomicU64::new(0);
static BLOCKED_THREAD_COUNT: AtomicU64 = AtomicU64::new(0);

/// Measures the usage, after releasing this thread's free pages if it is above the threshold.
fn measure_after_release(limit: MemoryLimit) -> Option<MemoryUsage> {
    let usage = limit.measure_usage()?;
    // Freeing blocks of the disk and reserving them again is slow.
    let is_too_early = usage.overflow_bytes > 0
        && (RELEASE_TIME.get()).is_some_and(|time| time.elapsed() < RETRY_INTERVAL);
    if usage.resident_bytes < usage.threshold_bytes() || is_too_early {
        return Some(usage);
    }
    release_free_pages();
    RELEASE_TIME.set(Some(Instant::now()));
    limit.measure_usage()
}

/// Returns the size of the allocations inside which threads are waiting for memory.
pub(super) fn count_awaited_bytes() -> u64 {
    AWAITED_BYTES.load(Ordering::Relaxed)
}

/// Returns whether a thread is waiting for memory inside an allocation. It cannot be joined.
pub fn is_any_thread_blocked() -> bool {
    BLOCKED_THREAD_COUNT.load(Ordering::Acquire) > 0
}

/// Makes this thread call `handler` periodically once an allocation has waited for a second. Once it
/// returns `true`, nothing needs the allocation, so it no longer counts as awaited.
pub fn set_block_handler(handler: impl Fn(MemoryUsage) -> bool + 'static) {
    BLOCK_HANDLER.with(|cell| _ = cell.set(Box::new(handler)));
}

/// Makes the next [`MemoryGuard::run`] on this thread behave as if an allocation had reached the
/// pause level. It is for a simulation, which has no [`GuardedAllocator`].
pub fn set_near_limit(is_near_limit: bool) {
    IS_NEAR_LIMIT.set(is_near_limit);
}

/// A global allocator that keeps the workers of a node within its memory limit.
///
/// It passes every request that fits to `A`. Other threads never wait, but their large blocks overflow too.
/// Without it, a node still refuses input near its limit, but its workers neither overflow nor wait.
#[derive(Debug)]
pub struct GuardedAllocator<A>(pub A);

// SAFETY: Every block is from `A` or from the overflow, and is freed by the same. `charge_bytes` does
// not unwind, and its own allocations are not charged.
unsafe impl<A: GlobalAlloc> GlobalAlloc for GuardedAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        allocate_overflow(layout, false)
            // SAFETY: The caller upholds the contract of `alloc`.
            .unwrap_or_else(|| check_allocation(unsafe { self.0.alloc(layout) }))
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        allocate_overflow(layout, true)
            // SAFETY: The caller upholds the contract of `alloc_zeroed`.
            .unwrap_or_else(|| check_allocation(unsafe { self.0.alloc_zeroed(layout) }))
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: The caller upholds the contract of `dealloc`.
        unsafe {
            match find_owning_overflow(pointer) {
                Some(overflow) => overflow.deallocate(pointer, layout),
                None => self.0.dealloc(pointer, layout),
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: The caller upholds the contract of `realloc`, so `new_layout` is valid too.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            let new_pointer = match allocate_overflow(new_layout, false) {
                Some(new_pointer) => new_pointer,
                None if find_owning_overflow(pointer).is_some() => {
                    check_allocation(self.0.alloc(new_layout))
                }
                None => return check_allocation(self.0.realloc(pointer, layout, new_size)),
            };
            if !new_pointer.is_null() {
                new_pointer.copy_from_nonoverlapping(pointer, layout.size().min(new_size));
                self.dealloc(pointer, layout);
            }
            new_pointer
        }
    }
}

/// Treats the mapping of a [`LargeArray`](gyre_dataflow::LargeArray) like an allocation of a
/// [`GuardedAllocator`]. Returns `false` if the array must move to the overflow instead.
pub fn guard_mapping(event: MappingEvent) -> bool {
    match event {
        MappingEvent::Growth(byte_count) => return charge_bytes(byte_count).is_none(),
        MappingEvent::Resize(_) => {}
        MappingEvent::Failure => WorkerScope::exit_current(),
    }
    true
}

/// The abort after a failed allocation is a fault of the node, so its workers must fail over.
#[inline]
fn check_allocation(pointer: *mut u8) -> *mut u8 {
    if pointer.is_null() {
        WorkerScope::exit_current();
    }
    pointer
}

/// Returns a block for `layout` from the overflow, unless it fits in memory.
#[inline]
fn allocate_overflow(layout: Layout, is_zeroed: bool) -> Option<*mut u8> {
    let overflow = charge_bytes(layout.size())?;
    loop {
        let block = overflow.allocate(layout, is_zeroed);
        if !block.is_null() {
            return Some(block);
        }
        if !select_memory(layout.size() as u64, false) {
            return None;
        }
    }
}

/// Returns the overflow if `byte_count` more bytes must come from there.
#[inline]
fn charge_bytes(byte_count: usize) -> Option<&'static dyn Overflow> {
    if byte_count >= large_blocks::MIN_BLOCK_BYTES && LIMIT.get().is_none() {
        return large_blocks::must_overflow(byte_count as u64).then(get_overflow)?;
    }
    if let Some(budget_bytes) = BUDGET_BYTES.get().checked_sub(byte_count) {
        BUDGET_BYTES.set(budget_bytes);
        return None;
    }
    if let Some(budget_bytes) = OVERFLOW_BUDGET_BYTES.get().checked_sub(byte_count) {
        OVERFLOW_BUDGET_BYTES.set(budget_bytes);
        return get_overflow();
    }
    select_memory(byte_count as u64, true).then(get_overflow)?
}

/// Waits until `byte_count` more bytes fit in the limit or in the overflow, which the first attempt
/// omits unless it `may_overflow`.
/// Renews the thread's budgets, and returns whether the bytes must overflow.
///
/// The C ABI turns a panic into an abort, because an allocator must not unwind.
#[cold]
extern "C" fn select_memory(byte_count: u64, may_overflow: bool) -> bool {
    OVERFLOW_BUDGET_BYTES.set(0);
    if LIMIT.get().is_none() {
        BUDGET_BYTES.set(usize::MAX);
        return false;
    }
    shared_budget::set_untouched_bytes(byte_count);
    if shared_budget::try_take_bytes(byte_count) {
        BUDGET_BYTES.set(CHUNK_BYTES as usize);
        return false;
    }
    BUDGET_BYTES.set(usize::MAX);
    let set_budget = |headroom: u64| {
        shared_budget::renew_budget(headroom);
        BUDGET_BYTES.set(MIN_BUDGET_BYTES as usize);
    };
    let (mut retry_count, mut must_overflow, mut awaited_bytes) = (0, false, byte_count);
    while let Some(limit) = LIMIT.get()
        && let untouched_bytes = shared_budget::set_untouched_bytes(byte_count)
        && let Some(usage) = measure_after_release(limit)
    {
        IS_NEAR_LIMIT.set(limit.requires_pause(usage));
        large_blocks::set_limit(limit);
        let get_headroom = |percent: u64, byte_count| {
            let needed_bytes = (usage.without_overflow().resident_bytes)
                .saturating_add(untouched_bytes)
                .saturating_add(byte_count);
            (usage.limit_bytes / 100 * percent).checked_sub(needed_bytes)
        };
        must_overflow = (may_overflow || retry_count > 0)
            && get_headroom(OVERFLOW_PERCENT, byte_count).is_none()
            && byte_count.saturating_add(MIN_BUDGET_BYTES) <= usage.spare_overflow_bytes
            && get_overflow().is_some_and(|overflow| overflow.prepare(usage.limit_bytes));
        if must_overflow {
            shared_budget::clear_untouched_bytes();
            // Smaller allocations may still fit.
            match get_headroom(OVERFLOW_PERCENT, MIN_BUDGET_BYTES) {
                Some(headroom) => set_budget(headroom),
                None => {
                    shared_budget::renew_budget(0);
                    BUDGET_BYTES.set(0);
                    OVERFLOW_BUDGET_BYTES.set(MIN_BUDGET_BYTES as usize);
                }
            }
            break;
        }
        if let Some(headroom) = get_headroom(BLOCK_PERCENT, byte_count) {
            set_budget(headroom);
            break;
        }
        shared_budget::clear_untouched_bytes();
        if retry_count == 0 {
            AWAITED_BYTES.fetch_add(byte_count, Ordering::Relaxed);
            BLOCKED_THREAD_COUNT.fetch_add(1, Ordering::Release);
        } else if retry_count >= HANDLER_RETRY_COUNT
            && BLOCK_HANDLER.with(|cell| cell.get().is_some_and(|handler| handler(usage)))
        {
            AWAITED_BYTES.fetch_sub(std::mem::take(&mut awaited_bytes), Ordering::Relaxed);
        }
        retry_count += 1;
        let _scope = AccessScope::suspend();
        std::thread::sleep(RETRY_INTERVAL);
    }
    if retry_count > 0 {
        AWAITED_BYTES.fetch_sub(awaited_bytes, Ordering::Relaxed);
        BLOCKED_THREAD_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
    must_overflow
}

/// Applies the node's memory limit to the work of one worker service.
#[derive(Debug, Default)]
pub struct MemoryGuard {
    budget_bytes: usize,
    is_near_limit: bool,
}

impl MemoryGuard {
    /// Returns whether the worker must not take another step yet.
    pub fn must_pause(&mut self, limit: MemoryLimit) -> bool {
        if self.is_near_limit {
            self.is_near_limit =
                measure_after_release(limit).is_some_and(|usage| limit.requires_pause(usage));
        }
        self.is_near_limit
    }

    /// Calls `work`, whose allocations overflow or wait while they would exceed `limit`. It must not allocate
    /// while it holds a lock.
    pub fn run<T>(&mut self, limit: MemoryLimit, work: impl FnOnce() -> T) -> T {
        /// Ends the guarded section, also if `work` panics.
        struct Section<'a>(&'a mut MemoryGuard);

        impl Drop for Section<'_> {
            fn drop(&mut self) {
                self.0.budget_bytes = BUDGET_BYTES.replace(usize::MAX);
                self.0.is_near_limit |= IS_NEAR_LIMIT.take();
                LIMIT.set(None);
                shared_budget::clear_untouched_bytes();
            }
        }

        LIMIT.set(Some(limit));
        BUDGET_BYTES.set(self.budget_bytes);
        let _section = Section(self);
        work()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryReading;

    static RESIDENT_MEBIBYTES: AtomicU64 = AtomicU64::new(0);

    const LIMIT: MemoryLimit = MemoryLimit {
        configured_bytes: 1000 << 20,
        disk_reserve_bytes: 0,
        max_overflow_bytes: 0,
        sharing_node_count: 1,
        is_shared_candidate: false,
        measure_memory: || {
            Some(MemoryReading {
                resident_bytes: RESIDENT_MEBIBYTES.load(Ordering::Relaxed) << 20,
                available_bytes: 1 << 40,
                mappable_bytes: u64::MAX,
            })
        },
    };

    /// Gives one test the process's counters, without the budget of an earlier one.
    fn lock_counters() -> std::sync::MutexGuard<'static, ()> {
        static LOCK: std::sync::Mutex<()> = std::sync::Mutex::new(());
        let guard = LOCK
            .lock()
            .unwrap_or_else(std::sync::PoisonError::into_inner);
        shared_budget::renew_budget(0);
        guard
    }

    #[test]
    fn many_workers_together_stay_within_the_limit() {
        const THREAD_COUNT: usize = 32;
        static FINISHED_COUNT: AtomicU64 = AtomicU64::new(0);
        let _lock = lock_counters();
        // The blocks are below and above what a worker on an empty node was granted.
        for (block_mebibytes, initial_mebibytes) in [(50, 0), (200, 100)] {
            RESIDENT_MEBIBYTES.store(initial_mebibytes, Ordering::Relaxed);
            FINISHED_COUNT.store(0, Ordering::Relaxed);
            let barrier = std::sync::Barrier::new(THREAD_COUNT);
            let is_filling = std::sync::RwLock::new(());
            let fill_block = || {
                charge_bytes(1);
                barrier.wait();
                charge_bytes((block_mebibytes << 20) as usize);
                FINISHED_COUNT.fetch_add(1, Ordering::Relaxed);
                drop(is_filling.read());
            };
            let granted_count = std::thread::scope(|scope| {
                let _lock = is_filling.write();
                for _ in 0..THREAD_COUNT {
                    scope.spawn(|| MemoryGuard::default().run(LIMIT, fill_block));
                }
                loop {
                    let waiting_count = count_awaited_bytes() / (block_mebibytes << 20);
                    let granted_count = FINISHED_COUNT.load(Ordering::Relaxed);
                    if waiting_count + granted_count >= THREAD_COUNT as u64 {
                        break granted_count;
                    }
                    std::thread::sleep(Duration::from_millis(1));
                }
            });
            let mebibytes = initial_mebibytes + granted_count * block_mebibytes;
            assert!(
                mebibytes <= 1000,
                "{granted_count} blocks take {mebibytes} MiB"
            );
            shared_budget::renew_budget(0);
        }
    }

    #[test]
    fn worker_pauses_near_the_limit_and_an_allocation_beyond_it_waits() {
        let _lock = lock_counters();
        let mut guard = MemoryGuard::default();
        for (resident_mebibytes, expected) in [(800, false), (930, true), (500, false)] {
            RESIDENT_MEBIBYTES.store(resident_mebibytes, Ordering::Relaxed);
            guard.run(LIMIT, || _ = charge_bytes(25 << 20));
            assert_eq!(
                guard.must_pause(LIMIT),
                expected,
                "at {resident_mebibytes} MiB"
            );
        }

        charge_bytes(600 << 20);
        let thread = std::thread::spawn(move || guard.run(LIMIT, || _ = charge_bytes(600 << 20)));
        while !is_any_thread_blocked() {
            assert!(!thread.is_finished(), "the allocation did not wait");
            std::thread::yield_now();
        }
        assert_eq!(LIMIT.measure_usage().unwrap().awaited_bytes, 600 << 20);
        RESIDENT_MEBIBYTES.store(300, Ordering::Relaxed);
        thread.join().unwrap();
    }
}
