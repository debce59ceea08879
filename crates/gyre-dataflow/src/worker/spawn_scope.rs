//! Records on whose behalf each thread was spawned, for a fault that does not unwind.
//!
//! A thread inherits no thread-local cell, but it does inherit the signal mask. The mask of two
//! signals therefore holds its [`SpawnOrigin`]. Both are ignored by default, so that has no other effect.

/// It is blocked for [`SpawnOrigin::Client`].
const CLIENT_SIGNAL: libc::c_int = libc::SIGURG;

/// The code that has spawned a thread, or one of its ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpawnOrigin {
    /// The node's own code.
    Runtime,
    /// The job's code on a worker, in `main` or in the first run of the build function.
    Job,
    /// The job's code in a client's request.
    Client,
}

impl SpawnOrigin {
    /// It is blocked only for [`Self::Runtime`], so a thread that runs the job's code can receive it.
    pub const JOB_SIGNAL: libc::c_int = libc::SIGWINCH;

    /// Returns the origin that a new thread would inherit from the calling one. A signal handler may call it.
    pub fn get_current() -> Self {
        change_mask(libc::SIG_BLOCK, &[])
    }

    /// Makes this the current origin, and returns the previous one.
    fn replace_current(self) -> Self {
        let (blocked, unblocked): (&[_], &[_]) = match self {
            Self::Runtime => (&[Self::JOB_SIGNAL], &[CLIENT_SIGNAL]),
            Self::Job => (&[], &[Self::JOB_SIGNAL, CLIENT_SIGNAL]),
            Self::Client => (&[CLIENT_SIGNAL], &[Self::JOB_SIGNAL]),
        };
        let previous_origin = change_mask(libc::SIG_BLOCK, blocked);
        change_mask(libc::SIG_UNBLOCK, unblocked);
        previous_origin
    }
}

/// Gives the threads that the calling thread spawns an origin, until it is dropped.
#[must_use]
pub struct SpawnScope {
    previous_origin: SpawnOrigin,
}

impl SpawnScope {
    /// Starts a scope whose new threads have `origin`, as does a new process.
    pub fn enter(origin: SpawnOrigin) -> Self {
        let previous_origin = origin.replace_current();
        Self { previous_origin }
    }
}

impl Drop for SpawnScope {
    fn drop(&mut self) {
        self.previous_origin.replace_current();
    }
}

/// Applies `operation` of `pthread_sigmask` to the signals `numbers`. Returns the previous origin.
fn change_mask(operation: libc::c_int, numbers: &[libc::c_int]) -> SpawnOrigin {
    // SAFETY: Both sets are initialized before they are read, and outlive the calls.
    let blocked_flags = unsafe {
        let [mut signals, mut previous_signals]: [libc::sigset_t; 2] = std::mem::zeroed();
        libc::sigemptyset(&raw mut signals);
        for &number in numbers {
            libc::sigaddset(&raw mut signals, number);
        }
        libc::pthread_sigmask(operation, &raw const signals, &raw mut previous_signals);
        [SpawnOrigin::JOB_SIGNAL, CLIENT_SIGNAL]
            .map(|number| libc::sigismember(&raw const previous_signals, number) == 1)
    };
    match blocked_flags {
        [true, _] => SpawnOrigin::Runtime,
        [false, false] => SpawnOrigin::Job,
        [false, true] => SpawnOrigin::Client,
    }
}
