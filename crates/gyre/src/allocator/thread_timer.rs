//! A timer that interrupts the thread that has started it, and runs a function there.
//!
//! The kernel delivers its signal before the thread executes another instruction of its own. The time
//! that a thread computes between two calls is therefore bounded, however busy the machine is.

use std::cell::Cell;
use std::mem::zeroed;
use std::ptr::null_mut;
use std::sync::OnceLock;

/// Its default action is to ignore it, so one that is pending at an `exec` is harmless.
const SIGNAL: i32 = libc::SIGURG;

/// The time from the end of one call to the next.
const INTERVAL_NANOSECONDS: i64 = 250_000;

static CALLBACK: OnceLock<fn()> = OnceLock::new();

thread_local! {
    static TIMER: Cell<Option<libc::timer_t>> = const { Cell::new(None) };
}

/// Sets the function of all timers. The first call wins.
///
/// # Safety
///
/// `callback` must be async-signal-safe.
pub(super) unsafe fn set_callback(callback: fn()) {
    _ = CALLBACK.set(callback);
    // SAFETY: All zeros are a valid `sigaction`, and `handle_signal` is async-signal-safe.
    unsafe {
        let mut action: libc::sigaction = zeroed();
        action.sa_sigaction = handle_signal as extern "C" fn(i32) as usize;
        action.sa_flags = libc::SA_RESTART;
        libc::sigaction(SIGNAL, &action, null_mut());
    }
}

/// Starts or stops the timer of this thread, and returns whether it was running. It does not allocate.
pub(super) fn set_running(is_running: bool) -> bool {
    let was_running = TIMER.get().is_some();
    if is_running && !was_running {
        let mut timer = null_mut();
        // SAFETY: All zeros are a valid `sigevent`, and both pointers are valid during the call.
        let result = unsafe {
            let mut event: libc::sigevent = zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, SIGNAL);
            event.sigev_notify_thread_id = libc::gettid();
            libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut timer)
        };
        TIMER.set((result == 0).then_some(timer));
        schedule_signal();
    } else if !is_running && let Some(timer) = TIMER.take() {
        // SAFETY: The timer exists, and `handle_signal` no longer finds it.
        unsafe { libc::timer_delete(timer) };
    }
    was_running
}

/// Schedules one signal. With a periodic timer, a slow callback would leave the thread no time.
fn schedule_signal() {
    if let Some(timer) = TIMER.get() {
        // SAFETY: All zeros are a valid `itimerspec`, and the timer exists.
        unsafe {
            let mut times: libc::itimerspec = zeroed();
            times.it_value.tv_nsec = INTERVAL_NANOSECONDS;
            libc::timer_settime(timer, 0, &times, null_mut());
        }
    }
}

extern "C" fn handle_signal(_: i32) {
    // SAFETY: The address of `errno` is valid for the whole life of the thread.
    let error_number = unsafe { *libc::__errno_location() };
    CALLBACK.get().into_iter().for_each(|callback| callback());
    schedule_signal();
    // SAFETY: As above.
    unsafe { *libc::__errno_location() = error_number };
}
