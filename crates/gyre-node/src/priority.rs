//! The scheduling priority of background threads.

/// Raises the niceness of the calling thread by 10, on Linux. The thread then gets a tenth of a
/// core that a worker also needs, so it yields to the job but cannot starve.
pub fn lower_thread_priority() {
    // On other systems the call would apply to the whole process.
    #[cfg(target_os = "linux")]
    // SAFETY: `nice` takes no pointers and only changes scheduling.
    unsafe {
        libc::nice(10);
    }
}
