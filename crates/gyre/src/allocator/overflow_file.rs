//! An arena of mimalloc in a file without a name, for the memory beyond a node's limit.
//!
//! The file's pages are page cache, which the kernel writes out and reclaims when the machine or the
//! control group is short of memory. See `journal/memory-overflow.md`.

use std::alloc::Layout;
use std::cell::Cell;
use std::ffi::c_void;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::os::unix::thread::JoinHandleExt;
use std::path::Path;
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use gyre_protocol::memory::{Overflow, set_overflow, set_overflow_addresses};
use mimalloc::sys;

use super::thread_cache::round_layout;
use super::thread_timer;

/// The size of the arena, in memory limits. Only its used parts take space.
const ARENA_LIMIT_COUNT: u64 = 64;

/// The percentage of the limit from which the file's pages are unmapped.
const UNMAP_PERCENT: u64 = 92;

/// The real-time priority of the thread that unmaps them, which must exceed that of the workers.
const UNMAP_PRIORITY: i32 = 2;

/// The time between two checks of that level, while the file's pages could reach it and otherwise.
const UNMAP_INTERVAL: Duration = Duration::from_micros(500);
const RELAXED_UNMAP_INTERVAL: Duration = Duration::from_millis(10);

/// The size of the smallest page of mimalloc. One thread allocates all blocks of a page.
const MIN_PAGE_BYTES: usize = 64 << 10;

static OVERFLOW_FILE: OnceLock<OverflowFile> = OnceLock::new();

thread_local! {
    static IS_IN_SCOPE: Cell<bool> = const { Cell::new(false) };
}

struct OverflowFile {
    file: File,
    /// `/proc/self/statm`.
    statistics_file: File,
    limit_bytes: AtomicU64,
    /// Whether the file's pages could take the process near [`UNMAP_PERCENT`].
    is_near_limit: AtomicBool,
    /// Created at the first use. `None` if that has failed.
    arena: OnceLock<Option<Arena>>,
    /// The address of the file's first byte, which `set_committed` needs before `arena` exists.
    start_address: OnceLock<usize>,
    /// Each block counts in the element that its page selects, so that threads rarely share one.
    live_byte_counters: [ByteCounter; 32],
}

#[derive(Default)]
#[repr(align(128))]
struct ByteCounter(AtomicU64);

struct Arena {
    addresses: Range<usize>,
    /// The address of mimalloc's heap, which any thread may use.
    heap_address: usize,
    /// The resident bytes of other files, which are mostly the executable.
    other_file_bytes: u64,
}

/// Lets workers overflow into `directory`.
///
/// # Errors
///
/// Fails if the file system of `directory` cannot create a file without a name, or free its blocks.
pub(super) fn enable_overflow(directory: &Path) -> io::Result<()> {
    let file = (File::options().read(true).write(true).mode(0o600))
        .custom_flags(libc::O_TMPFILE)
        .open(directory)?;
    change_blocks(&file, FREE_MODE, 0..1)?;
    let overflow = OverflowFile {
        file,
        statistics_file: File::open("/proc/self/statm")?,
        limit_bytes: AtomicU64::new(0),
        is_near_limit: AtomicBool::new(false),
        arena: OnceLock::new(),
        start_address: OnceLock::new(),
        live_byte_counters: Default::default(),
    };
    set_overflow(OVERFLOW_FILE.get_or_init(|| overflow));
    Ok(())
}

/// Returns the calling thread's free pages of the file to the disk.
pub(super) fn release_free_pages() {
    if let Some(arena) = OVERFLOW_FILE.get().and_then(OverflowFile::get_arena) {
        // SAFETY: The heap is never deleted.
        unsafe { sys::mi_heap_collect(arena.heap_address as *mut _, true) };
    }
}

/// Returns the bytes of the file that take space on the disk, but hold no live block.
pub(super) fn measure_unused_bytes() -> u64 {
    (OVERFLOW_FILE.get()).map_or(0, |overflow| {
        (overflow.measure_used_bytes()).saturating_sub(overflow.count_live_bytes())
    })
}

/// Lets `thread` preempt the workers from its start, if the process has that privilege.
fn request_realtime_priority(thread: &JoinHandle<()>) {
    let parameters = libc::sched_param {
        sched_priority: UNMAP_PRIORITY,
    };
    // SAFETY: The handle keeps the thread's id valid, and `parameters` is valid for a read.
    unsafe { libc::pthread_setschedparam(thread.as_pthread_t(), libc::SCHED_FIFO, &parameters) };
}

fn get_file_system(file: &File) -> io::Result<libc::statfs> {
    let mut statistics = std::mem::MaybeUninit::uninit();
    // SAFETY: `fstatfs` initializes `statistics` if it returns 0.
    unsafe {
        match libc::fstatfs(file.as_raw_fd(), statistics.as_mut_ptr()) {
            0 => Ok(statistics.assume_init()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

const RESERVE_MODE: i32 = 0;
const FREE_MODE: i32 = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;

/// Reserves or frees the blocks at `offsets` of `file`, as `mode` says.
fn change_blocks(file: &File, mode: i32, offsets: Range<usize>) -> io::Result<()> {
    let (offset, length) = (offsets.start as libc::off_t, offsets.len() as libc::off_t);
    // SAFETY: `fallocate` takes no pointers.
    while unsafe { libc::fallocate(file.as_raw_fd(), mode, offset, length) } != 0 {
        let error = io::Error::last_os_error();
        if error.kind() != io::ErrorKind::Interrupted {
            return Err(error);
        }
    }
    Ok(())
}

/// Reserves or frees the file's blocks for `byte_count` bytes at `start`, and returns whether it has.
/// A write to a page without a block would raise `SIGBUS` on a full disk. It must not allocate.
unsafe extern "C" fn set_committed(
    is_committed: bool,
    start: *mut c_void,
    byte_count: usize,
    is_zero: *mut bool,
    _: *mut c_void,
) -> bool {
    if !is_zero.is_null() {
        // SAFETY: mimalloc passes either null or the address of its variable.
        unsafe { is_zero.write(false) };
    }
    let overflow = OVERFLOW_FILE.wait();
    let offset = start.addr() - overflow.start_address.wait();
    let mode = if is_committed {
        RESERVE_MODE
    } else {
        FREE_MODE
    };
    // After a signal, `tmpfs` undoes the whole reservation.
    let was_running = thread_timer::set_running(false);
    let result = change_blocks(&overflow.file, mode, offset..offset + byte_count);
    thread_timer::set_running(was_running);
    // A failed attempt to free may have freed a part, so that range counts as uncommitted too.
    result.is_ok() || !is_committed
}

impl OverflowFile {
    fn get_arena(&self) -> Option<&Arena> {
        self.arena.get()?.as_ref()
    }

    fn get_live_byte_counter(&self, block: *mut u8) -> &AtomicU64 {
        &self.live_byte_counters[block.addr() / MIN_PAGE_BYTES % self.live_byte_counters.len()].0
    }

    /// Returns the resident bytes of the process, and those of files among them.
    fn measure_resident_bytes(&self) -> Option<(u64, u64)> {
        let mut buffer = [0; 256];
        let length = self.statistics_file.read_at(&mut buffer, 0).ok()?;
        // SAFETY: `sysconf` takes no pointers.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64;
        let mut byte_counts = (str::from_utf8(&buffer[..length]).ok()?.split(' ').skip(1))
            .map_while(|field| Some(field.parse::<u64>().ok()? * page_bytes));
        byte_counts.next().zip(byte_counts.next())
    }

    /// Maps the first `byte_count` bytes of the file, at `address` unless that is null.
    ///
    /// # Safety
    ///
    /// `address` must be null, or the result of an earlier call with the same `byte_count`.
    unsafe fn map_file(&self, address: *mut c_void, byte_count: usize) -> io::Result<*mut c_void> {
        let protection = libc::PROT_READ | libc::PROT_WRITE;
        let flags = libc::MAP_SHARED
            | if address.is_null() {
                0
            } else {
                libc::MAP_FIXED
            };
        // SAFETY: The call can replace only a shared mapping of the same bytes, and does so atomically.
        unsafe {
            let start = libc::mmap(
                address,
                byte_count,
                protection,
                flags,
                self.file.as_raw_fd(),
                0,
            );
            if start == libc::MAP_FAILED {
                return Err(io::Error::last_os_error());
            }
            libc::madvise(start, byte_count, libc::MADV_RANDOM);
            libc::madvise(start, byte_count, libc::MADV_DONTDUMP);
            Ok(start)
        }
    }

    fn create_arena(&self, limit_bytes: u64) -> io::Result<Arena> {
        let file_system = get_file_system(&self.file)?;
        let disk_bytes = file_system.f_blocks * file_system.f_bsize as u64;
        let (_, other_file_bytes) = (self.measure_resident_bytes())
            .ok_or_else(|| io::Error::other("cannot read /proc/self/statm"))?;
        // SAFETY: mimalloc gets a new mapping that is never removed, and uses a part of it only after
        // `set_committed` has given that blocks.
        unsafe {
            // mimalloc skips the part before an aligned address.
            let byte_count = disk_bytes.min(limit_bytes.saturating_mul(ARENA_LIMIT_COUNT)) as usize
                + 2 * sys::mi_arena_min_alignment();
            let start = self.map_file(null_mut(), byte_count)?;
            self.start_address.get_or_init(|| start.addr());
            set_overflow_addresses(start.addr()..start.addr() + byte_count);
            thread_timer::set_callback(|| OVERFLOW_FILE.wait().unmap_pages_above_limit());
            // Pages that are committed on demand would bypass `set_committed`, and larger objects the arena.
            mimalloc::option_set(sys::mi_option_page_commit_on_demand, 0);
            mimalloc::option_set(sys::mi_option_arena_max_object_size, 16 << 20);
            let (is_committed, is_pinned, is_zero, numa_node, is_exclusive) =
                (false, false, true, -1, true);
            let mut arena_id = null_mut();
            let heap = sys::mi_manage_memory(
                start,
                byte_count,
                is_committed,
                is_pinned,
                is_zero,
                numa_node,
                is_exclusive,
                Some(set_committed),
                null_mut(),
                &mut arena_id,
            )
            .then(|| sys::mi_heap_new_in_arena(arena_id))
            .filter(|heap| !heap.is_null())
            .ok_or_else(|| io::Error::other("mimalloc refuses the arena"))?;
            Ok(Arena {
                addresses: start.addr()..start.addr() + byte_count,
                heap_address: heap.expose_provenance(),
                other_file_bytes,
            })
        }
    }

    fn get_max_resident_bytes(&self) -> u64 {
        self.limit_bytes.load(Ordering::Relaxed) / 100 * UNMAP_PERCENT
    }

    /// Unmaps all pages of the file if the process is above [`UNMAP_PERCENT`]. They stay in the page
    /// cache. It is async-signal-safe.
    fn unmap_pages_above_limit(&self) {
        if let Some(arena) = self.get_arena()
            && (self.measure_resident_bytes())
                .is_some_and(|bytes| bytes.0 > self.get_max_resident_bytes())
        {
            let (start, length) = (arena.addresses.start as *mut c_void, arena.addresses.len());
            // Page faults wait while a mapping is replaced. They would continue during
            // `MADV_DONTNEED`, and two threads map pages faster than that removes them.
            // SAFETY: `create_arena` has mapped that range.
            _ = unsafe { self.map_file(start, length) };
        }
    }

    /// Runs the timer of this thread exactly while its accesses could exceed the limit.
    fn update_timer(&self) {
        thread_timer::set_running(IS_IN_SCOPE.get() && self.is_near_limit.load(Ordering::Relaxed));
    }

    /// Bounds the pages that the threads without a timer map, and maintains `is_near_limit`, forever.
    fn unmap_pages_at_limit(&self) {
        self.arena.wait();
        // Other threads map pages while this one waits for a core. It fails without the privilege.
        // SAFETY: `setpriority` takes no pointers, and on Linux affects only the calling thread.
        unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, -20) };
        while let Some(other_bytes) = self.measure_other_bytes() {
            self.unmap_pages_above_limit();
            let is_near_limit =
                other_bytes + self.measure_used_bytes() > self.get_max_resident_bytes() / 10 * 9;
            self.is_near_limit.store(is_near_limit, Ordering::Relaxed);
            std::thread::sleep(match is_near_limit {
                true => UNMAP_INTERVAL,
                false => RELAXED_UNMAP_INTERVAL,
            });
        }
    }
}

// SAFETY: The heap allocates only in `addresses`, which `create_arena` has declared, and its arena is
// exclusive to it.
unsafe impl Overflow for OverflowFile {
    fn measure_free_bytes(&self, spare_memory_bytes: u64) -> u64 {
        let has_failed = self.arena.get().is_some_and(Option::is_none);
        let Some(file_system) = get_file_system(&self.file).ok().filter(|_| !has_failed) else {
            return 0;
        };
        let free_bytes = file_system.f_bavail * file_system.f_bsize as u64;
        match file_system.f_type == libc::TMPFS_MAGIC {
            true => free_bytes.min(spare_memory_bytes),
            false => free_bytes,
        }
    }

    fn prepare(&self, limit_bytes: u64) -> bool {
        self.limit_bytes.store(limit_bytes, Ordering::Relaxed);
        let create_arena = || {
            tracing::warn!("the memory limit of {limit_bytes} bytes is reached; using the disk");
            (std::thread::Builder::new().name("overflow".to_owned()))
                .spawn(|| OVERFLOW_FILE.wait().unmap_pages_at_limit())
                .inspect(request_realtime_priority)
                .and_then(|_| self.create_arena(limit_bytes))
                .inspect_err(|error| tracing::error!("cannot use the disk as memory: {error}"))
                .ok()
        };
        self.arena.get_or_init(create_arena).is_some()
    }

    fn allocate(&self, layout: Layout, is_zeroed: bool) -> *mut u8 {
        let Some(arena) = self.get_arena() else {
            return null_mut();
        };
        let (heap, layout) = (arena.heap_address as *mut _, round_layout(layout));
        self.is_near_limit.store(true, Ordering::Relaxed);
        self.update_timer();
        // SAFETY: The heap is never deleted.
        let block: *mut u8 = unsafe {
            match is_zeroed {
                true => sys::mi_heap_zalloc_aligned(heap, layout.size(), layout.align()),
                false => sys::mi_heap_malloc_aligned(heap, layout.size(), layout.align()),
            }
        }
        .cast();
        if !block.is_null() {
            (self.get_live_byte_counter(block)).fetch_add(layout.size() as u64, Ordering::Relaxed);
        }
        block
    }

    // It bypasses the thread's cache, which would hand the block out again without counting it.
    unsafe fn deallocate(&self, block: *mut u8, layout: Layout) {
        let byte_count = round_layout(layout).size() as u64;
        (self.get_live_byte_counter(block)).fetch_sub(byte_count, Ordering::Relaxed);
        // SAFETY: The caller passes a live block of the heap.
        unsafe { sys::mi_free(block.cast()) };
    }

    fn set_in_scope(&self, is_in_scope: bool) -> bool {
        let was_in_scope = IS_IN_SCOPE.replace(is_in_scope);
        self.update_timer();
        was_in_scope
    }

    fn count_live_bytes(&self) -> u64 {
        let counters = self.live_byte_counters.iter();
        counters.map(|it| it.0.load(Ordering::Relaxed)).sum()
    }

    fn measure_used_bytes(&self) -> u64 {
        (self.get_arena().and_then(|_| self.file.metadata().ok()))
            .map_or(0, |metadata| metadata.blocks() * 512)
    }

    fn measure_other_bytes(&self) -> Option<u64> {
        let other_file_bytes = self.get_arena()?.other_file_bytes;
        let (resident_bytes, file_bytes) = self.measure_resident_bytes()?;
        Some(resident_bytes - file_bytes + other_file_bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gyre_protocol::NodeId;
    use gyre_protocol::control::ClusterView;
    use gyre_protocol::memory::MemoryLimit;
    use gyre_protocol::testing::{build_cluster, create_context};

    use super::*;

    fn read_peak_bytes() -> u64 {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find(|line| line.starts_with("VmHWM:"));
        let field = line.unwrap().split_whitespace().nth(1).unwrap();
        field.parse::<u64>().unwrap() << 10
    }

    /// Creates the arena without the polling thread, and lets two threads access several times the headroom.
    fn fill_file_without_polling() {
        const BLOCK_BYTES: usize = 96 << 20;
        let _state = std::hint::black_box(vec![1u8; 300 << 20]);
        let limit_bytes = read_peak_bytes() / 88 * 100;
        enable_overflow(&std::env::temp_dir()).unwrap();
        let overflow = OVERFLOW_FILE.wait();
        overflow.limit_bytes.store(limit_bytes, Ordering::Relaxed);
        (overflow.arena).get_or_init(|| Some(overflow.create_arena(limit_bytes).unwrap()));
        let fill_and_read_block = || {
            let _scope = gyre_protocol::memory::AccessScope::enter();
            let block = overflow.allocate(Layout::new::<[u8; BLOCK_BYTES]>(), true);
            // SAFETY: The block has that many zeros, and is never freed.
            let bytes = unsafe { std::slice::from_raw_parts_mut(block, BLOCK_BYTES) };
            bytes.fill(1);
            let mut offsets =
                (0..20_000).map(|index| gyre_model::mix(index) as usize % BLOCK_BYTES);
            assert!(offsets.all(|offset| std::hint::black_box(&bytes)[offset] == 1));
        };
        std::thread::scope(|scope| _ = [(); 2].map(|()| scope.spawn(fill_and_read_block)));
        let peak_bytes = read_peak_bytes();
        assert!(peak_bytes < limit_bytes, "peak_bytes is {peak_bytes}");
    }

    /// The arena and the peak belong to the process, so the current test calls `run_test` in a new one.
    /// Returns the output of that process unless `run_test` returns.
    fn run_in_own_process(run_test: fn()) -> Result<(), String> {
        const VARIABLE: &str = "GYRE_TEST_HAS_OWN_PROCESS";
        const SUCCESS_LINE: &str = "run_test has returned";
        if std::env::var_os(VARIABLE).is_some() {
            run_test();
            println!("{SUCCESS_LINE}");
            return Ok(());
        }
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.args([std::thread::current().name().unwrap(), "--nocapture"]);
        let output = format!("{:?}", command.env(VARIABLE, "1").output().unwrap());
        output.contains(SUCCESS_LINE).then_some(()).ok_or(output)
    }

    #[test]
    fn accessing_threads_keep_the_resident_memory_within_the_limit() {
        run_in_own_process(fill_file_without_polling).unwrap();
    }

    /// Leaves one live block in each page of the overflow.
    fn free_most_blocks() {
        let (cluster, settings) = (Arc::new(build_cluster(1, 0, 1)), Arc::default());
        let disk = gyre_fs::SimulatedFileSystem::new(0);
        let mut context = create_context(NodeId(0), &cluster, &settings, &disk);
        context.measure_memory = gyre_protocol::memory::measure_memory;
        let limit = MemoryLimit::new(&context, &ClusterView::default());
        enable_overflow(&std::env::temp_dir()).unwrap();
        let (overflow, layout) = (OVERFLOW_FILE.wait(), Layout::new::<[u8; 512]>());
        assert!(overflow.prepare(1 << 30));
        let blocks = Vec::from_iter((0..40_000).map(|_| overflow.allocate(layout, false)));
        assert!(limit.measure_usage().unwrap().overflow_bytes >= 40_000 * 512);
        for &block in blocks.chunks(100).flat_map(|chunk| &chunk[1..]) {
            // SAFETY: Each block is freed once, with its layout.
            unsafe { std::alloc::dealloc(block, layout) };
        }
        // A block of the overflow that the thread's cache handed out would be subtracted twice.
        drop(std::hint::black_box(Box::new([0u8; 512])));
        release_free_pages();
        assert_eq!(limit.measure_usage().unwrap().overflow_bytes, 400 * 512);
    }

    #[test]
    fn free_space_between_blocks_does_not_count_as_used_memory() {
        run_in_own_process(free_most_blocks).unwrap();
    }

    /// Changes a block in the file, as a disk can once the kernel has reclaimed the page, and reads it.
    fn read_corrupt_block() {
        enable_overflow(&std::env::temp_dir()).unwrap();
        let overflow = OVERFLOW_FILE.wait();
        assert!(overflow.prepare(1 << 30));
        let block = overflow.allocate(Layout::new::<[u8; 4096]>(), true);
        let offset = block.addr() - overflow.start_address.wait();
        overflow.file.write_all_at(&[1], offset as u64).unwrap();
        // SAFETY: The block is initialized, and is never freed.
        let byte = unsafe { block.read_volatile() };
        assert_eq!(byte, 0, "the worker reads corrupt memory");
    }

    /// A known issue: nothing verifies the pages that the kernel reads back from the file.
    #[test]
    #[should_panic(expected = "the worker reads corrupt memory")]
    fn corrupt_page_of_the_file_is_not_read() {
        // A fix may end the process.
        if let Err(output) = run_in_own_process(read_corrupt_block) {
            assert!(!output.contains("reads corrupt memory"), "{output}");
        }
    }
}
