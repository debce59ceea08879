//! An arena of mimalloc that maps only the parts which are in use.
//!
//! mimalloc never unmaps its own arenas. `RLIMIT_DATA` and `RLIMIT_AS` would therefore count the peak
//! of the small blocks until the process ends, and no large block could take their place.

use std::ffi::c_void;
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

/// An address far from the executable, from the kernel's own choices and from mimalloc's. The range
/// cannot be reserved, because `RLIMIT_AS` would count that.
const BASE_ADDRESS: usize = 0x4000_0000_0000;

const MAX_ARENA_BYTES: usize = 256 << 30;

/// The unit in which mimalloc frees the arena's memory.
const SLICE_BYTES: usize = 64 << 10;

/// The unit of mapping. It is large enough to keep a node far below `vm.max_map_count`.
const CHUNK_BYTES: usize = SLICE_BYTES * u32::BITS as usize;

/// The committed slices of each chunk, as a bit mask. A chunk is mapped while it has any.
static COMMITTED_SLICES: Mutex<[u32; MAX_ARENA_BYTES / CHUNK_BYTES]> =
    Mutex::new([0; MAX_ARENA_BYTES / CHUNK_BYTES]);

/// Gives mimalloc an arena for `limit_bytes`. Where the address is unavailable, it creates its own.
pub(super) fn register_arena(limit_bytes: u64) {
    let arena_bytes = (limit_bytes.min(MAX_ARENA_BYTES as u64) as usize).next_multiple_of(64 << 20);
    // Pages that are committed on demand would bypass `set_committed`.
    mimalloc::option_set(mimalloc::sys::mi_option_page_commit_on_demand, 0);
    // SAFETY: mimalloc uses a part of the range only after `set_committed` has mapped it.
    unsafe {
        mimalloc::sys::mi_process_init();
        let (is_committed, is_pinned, is_zero, numa_node, is_exclusive) =
            (false, false, true, -1, false);
        mimalloc::sys::mi_manage_memory(
            BASE_ADDRESS as *mut c_void,
            arena_bytes,
            is_committed,
            is_pinned,
            is_zero,
            numa_node,
            is_exclusive,
            Some(set_committed),
            std::ptr::null_mut(),
            std::ptr::null_mut(),
        );
    }
}

/// Iterates over the chunks of `slices`, each with the mask of its slices among them.
fn iterate_chunks(slices: Range<usize>) -> impl Iterator<Item = (usize, u32)> {
    let slice_count = u32::BITS as usize;
    (slices.start / slice_count..slices.end.div_ceil(slice_count)).map(move |chunk| {
        let bits = (0..slice_count).filter(|bit| slices.contains(&(chunk * slice_count + bit)));
        (chunk, bits.map(|bit| 1 << bit).sum())
    })
}

/// Maps or releases `byte_count` bytes at `start`, and returns whether it has. It must not allocate.
unsafe extern "C" fn set_committed(
    is_committed: bool,
    start: *mut c_void,
    byte_count: usize,
    is_zero: *mut bool,
    _: *mut c_void,
) -> bool {
    let offsets = start.addr() - BASE_ADDRESS..start.addr() - BASE_ADDRESS + byte_count;
    if !is_zero.is_null() {
        // SAFETY: mimalloc passes either null or the address of its variable.
        unsafe { is_zero.write(false) };
    }
    if is_committed {
        return commit_slices(offsets.start / SLICE_BYTES..offsets.end.div_ceil(SLICE_BYTES));
    }
    // SAFETY: mimalloc no longer uses the range. Parts of it may be unmapped, which is harmless.
    unsafe { libc::madvise(start, byte_count, libc::MADV_DONTNEED) };
    let mut masks = COMMITTED_SLICES
        .lock()
        .unwrap_or_else(PoisonError::into_inner);
    let slices = offsets.start.div_ceil(SLICE_BYTES)..offsets.end / SLICE_BYTES;
    for (chunk, mask) in iterate_chunks(slices) {
        let is_unused = masks[chunk] != 0 && masks[chunk] & !mask == 0;
        // SAFETY: The chunk is this module's mapping, and mimalloc uses none of its slices.
        if !is_unused || unsafe { libc::munmap(get_chunk_address(chunk), CHUNK_BYTES) } == 0 {
            masks[chunk] &= !mask;
        }
    }
    true
}

fn commit_slices(slices: Range<usize>) -> bool {
    let mut masks = COMMITTED_SLICES
        .lock()
        .unwrap_or_else(PoisonError::into_inner);
    iterate_chunks(slices).all(|(chunk, mask)| {
        let is_mapped = masks[chunk] != 0 || mask == 0 || map_chunk(chunk);
        if is_mapped {
            masks[chunk] |= mask;
        }
        is_mapped
    })
}

fn get_chunk_address(chunk: usize) -> *mut c_void {
    (BASE_ADDRESS + chunk * CHUNK_BYTES) as *mut c_void
}

fn map_chunk(chunk: usize) -> bool {
    let (address, protection) = (get_chunk_address(chunk), libc::PROT_READ | libc::PROT_WRITE);
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: Without `MAP_FIXED`, the address is a hint that replaces no mapping.
    let mapping = unsafe { libc::mmap(address, CHUNK_BYTES, protection, flags, -1, 0) };
    if mapping != address && mapping != libc::MAP_FAILED {
        // SAFETY: Nothing refers to the new mapping.
        unsafe { libc::munmap(mapping, CHUNK_BYTES) };
    }
    mapping == address
}

#[cfg(all(test, feature = "global-allocator"))]
mod tests {
    use std::os::unix::process::CommandExt;
    use std::process::Command;

    use rlimit::Resource;

    const LIMIT_BYTES: u64 = 1 << 30;

    fn measure_mappable_bytes() -> u64 {
        gyre_protocol::memory::measure_memory()
            .unwrap()
            .mappable_bytes
    }

    fn allocate_and_free_peak() {
        let initial_bytes = measure_mappable_bytes();
        for block_bytes in [300_000, 4000] {
            let blocks = Vec::from_iter(
                (0..(400 << 20) / block_bytes).map(|index| vec![index as u8; block_bytes]),
            );
            assert!(measure_mappable_bytes() < initial_bytes - (150 << 20));
            assert!(
                (0..)
                    .zip(blocks)
                    .all(|(index, block): (usize, _)| block.ends_with(&[index as u8]))
            );
            mimalloc::collect(true);
            let lost_bytes = initial_bytes.saturating_sub(measure_mappable_bytes());
            assert!(lost_bytes < 32 << 20, "lost_bytes is {lost_bytes}");
        }
    }

    /// The allocator reads the limit when the process starts, so the test runs itself under each.
    #[test]
    fn freed_small_blocks_no_longer_count_against_a_resource_limit() {
        const VARIABLE: &str = "GYRE_TEST_HAS_RESOURCE_LIMIT";
        if std::env::var_os(VARIABLE).is_some() {
            return allocate_and_free_peak();
        }
        for resource in [Resource::DATA, Resource::AS] {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command
                .arg("freed_small_blocks_no_longer_count")
                .env(VARIABLE, "1");
            // SAFETY: `setrlimit` is async-signal-safe.
            unsafe { command.pre_exec(move || resource.set(LIMIT_BYTES, LIMIT_BYTES)) };
            let output = command.output().unwrap();
            let text = String::from_utf8_lossy(&output.stdout);
            assert!(text.contains(" 1 passed"), "{resource:?}: {output:?}");
        }
    }
}
