//! A stack of recently freed small blocks for each thread and size.
//!
//! mimalloc reuses a freed block only after all other free blocks of its page, so the short-lived
//! buffers of a round would cycle through more memory than a core's cache holds. See `journal/round-overhead.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

/// The sizes of cached blocks. They are mimalloc's own, so rounding up to one wastes no memory.
const CLASS_SIZES: [usize; 21] = [
    8, 16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896,
    1024,
];

/// The alignment of cached blocks, which divides their sizes.
const WORD_BYTES: usize = 8;

/// The most blocks of one class. A thread keeps at most 206 KiB.
const MAX_BLOCK_COUNT: usize = 31;

/// By size in words, the index of the least sufficient element of [`CLASS_SIZES`].
static CLASSES: [u8; CLASS_SIZES[CLASS_SIZES.len() - 1] / WORD_BYTES + 1] = {
    let (mut classes, mut word_count, mut class) = ([0; _], 0, 0);
    while word_count < classes.len() {
        class += (word_count * WORD_BYTES > CLASS_SIZES[class]) as usize;
        classes[word_count] = class as u8;
        word_count += 1;
    }
    classes
};

#[inline]
fn find_class(layout: Layout) -> Option<usize> {
    let class = CLASSES.get(layout.size().div_ceil(WORD_BYTES))?;
    (layout.align() <= WORD_BYTES).then_some(usize::from(*class))
}

#[inline]
fn get_class_layout(class: usize) -> Layout {
    // SAFETY: `WORD_BYTES` is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked(CLASS_SIZES[class], WORD_BYTES) }
}

/// Returns the layout with which mimalloc allocates and frees a block for `layout`.
pub(super) fn round_layout(layout: Layout) -> Layout {
    find_class(layout).map_or(layout, get_class_layout)
}

/// The first `length` of `blocks` are unused allocations of mimalloc, with the layout of one class.
struct BlockStack {
    length: Cell<usize>,
    blocks: [Cell<*mut u8>; MAX_BLOCK_COUNT],
}

impl BlockStack {
    const fn new() -> Self {
        Self {
            length: Cell::new(0),
            blocks: [const { Cell::new(null_mut()) }; _],
        }
    }

    #[inline]
    fn pop_block(&self) -> Option<*mut u8> {
        let block = self.blocks.get(self.length.get().wrapping_sub(1))?.get();
        self.length.update(|length| length - 1);
        Some(block)
    }

    /// Returns `false` if the stack is full.
    #[inline]
    fn push_block(&self, block: *mut u8) -> bool {
        let Some(slot) = self.blocks.get(self.length.get()) else {
            return false;
        };
        slot.set(block);
        self.length.update(|length| length + 1);
        true
    }
}

/// One stack per class.
struct ThreadCache([BlockStack; CLASS_SIZES.len()]);

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for (class, stack) in self.0.iter().enumerate() {
            while let Some(block) = stack.pop_block() {
                // SAFETY: `BlockStack` guarantees the block's origin and layout.
                unsafe { MiMalloc.dealloc(block, get_class_layout(class)) };
            }
        }
    }
}

thread_local! {
    static CACHE: ThreadCache = const { ThreadCache([const { BlockStack::new() }; _]) };
}

/// mimalloc behind the calling thread's cache.
pub struct CachingAllocator;

// SAFETY: A block whose layout has a class is always allocated and freed with the layout of that
// class, which is at least as large and as aligned. A cached block has no other owner.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = find_class(layout);
        if let Some(class) = class
            && let Ok(Some(block)) = CACHE.try_with(|cache| cache.0[class].pop_block())
        {
            return block;
        }
        // SAFETY: The size is not 0.
        unsafe { MiMalloc.alloc(class.map_or(layout, get_class_layout)) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The size is not 0.
        unsafe { MiMalloc.alloc_zeroed(round_layout(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = find_class(layout);
        let push_block = |class: usize| CACHE.try_with(|cache| cache.0[class].push_block(block));
        if class.map(push_block) != Some(Ok(true)) {
            // SAFETY: `block` was allocated with this layout.
            unsafe { MiMalloc.dealloc(block, class.map_or(layout, get_class_layout)) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: The caller upholds the contract of `realloc`, so `new_layout` is valid too.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match [layout, new_layout].map(find_class) {
                [None, None] => MiMalloc.realloc(block, layout, new_size),
                [class, new_class] if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_are_aligned_and_distinct_and_keep_their_content_when_resized() {
        for (alignment, new_size) in [(1, 1), (8, 40), (8, 1024), (4, 1025), (16, 24), (64, 3000)] {
            let create_layout = |size| Layout::from_size_align(size, alignment).unwrap();
            // SAFETY: Each block is accessed within its size, and is freed once, with its layout.
            unsafe {
                let blocks = Vec::from_iter((1..1200).map(|size| {
                    let block = CachingAllocator.alloc(create_layout(size));
                    block.write_bytes(size as u8, size);
                    (block, size)
                }));
                for (block, size) in blocks {
                    let new_block = CachingAllocator.realloc(block, create_layout(size), new_size);
                    assert_eq!(
                        [block, new_block].map(|pointer| pointer.addr() % alignment),
                        [0; 2]
                    );
                    let content = std::slice::from_raw_parts(new_block, size.min(new_size));
                    assert!(
                        content.iter().all(|&byte| byte == size as u8),
                        "size {size}"
                    );
                    new_block.write_bytes(0, new_size);
                    CachingAllocator.dealloc(new_block, create_layout(new_size));
                }
            }
        }
    }

    #[test]
    fn last_freed_block_is_allocated_next() {
        let [layout, larger_layout] = [Layout::new::<[u8; 900]>(), Layout::new::<[u8; 1000]>()];
        // SAFETY: Each block is freed once, with its layout.
        unsafe {
            let block = CachingAllocator.alloc(layout);
            CachingAllocator.dealloc(block, layout);
            assert_eq!(CachingAllocator.alloc(larger_layout), block);
            CachingAllocator.dealloc(block, larger_layout);
        }
    }
}
