//! Returns the free pages of each thread to the operating system.
//!
//! A page belongs to the thread that allocated it, even if another thread has freed its blocks. Only
//! that thread can release it, and one without work never does so by itself.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

static RELEASE_HOOK: OnceLock<fn()> = OnceLock::new();

static REQUEST_COUNT: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// The value of [`REQUEST_COUNT`] that this thread has served.
    static SERVED_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Sets the function that returns the calling thread's free pages to the operating system.
pub fn set_release_hook(hook: fn()) {
    _ = RELEASE_HOOK.set(hook);
}

/// Returns the calling thread's free pages to the operating system, if there is a hook for it.
pub fn release_free_pages() {
    RELEASE_HOOK.get().into_iter().for_each(|hook| hook());
}

/// Makes every thread release its free pages in its next call of [`serve_release_request`].
pub fn request_page_release() {
    REQUEST_COUNT.fetch_add(1, Ordering::Relaxed);
}

/// Calls [`release_free_pages`] if there was a request since this thread's last call. Each long-lived
/// thread calls it in its event loop.
#[inline]
pub fn serve_release_request() {
    let request_count = REQUEST_COUNT.load(Ordering::Relaxed);
    if SERVED_COUNT.replace(request_count) != request_count {
        release_free_pages();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    thread_local! {
        static RELEASE_COUNT: Cell<u32> = const { Cell::new(0) };
    }

    #[test]
    fn each_thread_releases_its_pages_once_after_a_request() {
        set_release_hook(|| RELEASE_COUNT.set(RELEASE_COUNT.get() + 1));
        let count_releases = || {
            serve_release_request();
            serve_release_request();
            RELEASE_COUNT.get()
        };
        assert_eq!(count_releases(), 0);
        request_page_release();
        assert_eq!(count_releases(), 1);
        assert_eq!(std::thread::spawn(count_releases).join().unwrap(), 1);
    }
}
