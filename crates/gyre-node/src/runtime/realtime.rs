//! Real-time scheduling of the workers and the network thread, which run in short bursts.
//!
//! A round waits for its slowest worker. Among hundreds of small machines, that is usually one whose
//! burst of 2 ms was preempted. See `journal/coordination.md`.

use std::io;
use std::sync::Once;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use gyre_protocol::NodeId;
use gyre_protocol::control::ClusterView;

/// The time between two decisions of the watchdog.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// A thread that used more CPU time in one interval has normal priority in the next. It therefore
/// cannot starve the heartbeats or the rest of the system.
const MAX_REALTIME_CPU_TIME: Duration = Duration::from_millis(30);

const NORMAL_PRIORITY: i32 = 0;
pub const WORKER_PRIORITY: i32 = 1;
/// A batch that has arrived for one epoch must not wait while all workers compute another.
pub const NETWORK_PRIORITY: i32 = 2;
const WATCHDOG_PRIORITY: i32 = 2;

/// Returns whether `node` hosts `worker`, and at most `core_count` workers in all.
///
/// Busy workers that share a core would starve all other threads: the
/// one that waits for the core uses no CPU time, so it is promoted whenever the other is demoted.
pub fn is_worker_eligible(
    view: &ClusterView,
    node: NodeId,
    worker: usize,
    core_count: usize,
) -> bool {
    view.workers[worker].is_hosted_on(node) && view.hosted_workers(node).count() <= core_count
}

/// Calls `function`. Meanwhile the calling thread has the real-time `priority` whenever `is_eligible`
/// returns `true` and the thread is idle for much of the time, if the process is permitted to.
pub fn run_with_realtime_priority<T>(
    priority: i32,
    is_eligible: impl Fn() -> bool + Send,
    function: impl FnOnce() -> T,
) -> io::Result<T> {
    let worker = Thread::current();
    std::thread::scope(|scope| {
        let (_stop_sender, stop_receiver) = mpsc::channel::<()>();
        let watch_worker = move || -> io::Result<()> {
            Thread::current().set_priority(WATCHDOG_PRIORITY)?;
            let mut previous_time = worker.get_cpu_time();
            while stop_receiver.recv_timeout(CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let cpu_time = worker.get_cpu_time();
                let is_realtime =
                    cpu_time - previous_time <= MAX_REALTIME_CPU_TIME && is_eligible();
                worker.set_priority(if is_realtime {
                    priority
                } else {
                    NORMAL_PRIORITY
                })?;
                previous_time = cpu_time;
            }
            worker.set_priority(NORMAL_PRIORITY)
        };
        let builder = std::thread::Builder::new().name("watchdog".to_owned());
        builder.spawn_scoped(scope, move || watch_worker().unwrap_or_else(report_refusal))?;
        Ok(function())
    })
}

fn report_refusal(error: io::Error) {
    static REPORT: Once = Once::new();
    REPORT.call_once(|| {
        tracing::info!(
            %error,
            "workers run at normal priority; real-time priority needs an RLIMIT_RTPRIO of {WATCHDOG_PRIORITY}"
        );
    });
}

/// A thread of this process.
#[derive(Clone, Copy)]
struct Thread {
    id: libc::pid_t,
    cpu_clock: libc::clockid_t,
}

impl Thread {
    fn current() -> Self {
        let mut cpu_clock = 0;
        // SAFETY: The calling thread exists, and `cpu_clock` is valid for a write.
        let id = unsafe {
            libc::pthread_getcpuclockid(libc::pthread_self(), &mut cpu_clock);
            libc::gettid()
        };
        Self { id, cpu_clock }
    }

    fn get_cpu_time(self) -> Duration {
        let mut time = libc::timespec::default();
        // SAFETY: `time` is valid for a write.
        unsafe { libc::clock_gettime(self.cpu_clock, &mut time) };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    fn set_priority(self, sched_priority: i32) -> io::Result<()> {
        let policy = match sched_priority {
            NORMAL_PRIORITY => libc::SCHED_OTHER,
            _ => libc::SCHED_FIFO,
        } | libc::SCHED_RESET_ON_FORK;
        let parameters = libc::sched_param { sched_priority };
        // SAFETY: `parameters` is valid for a read, and the call only changes scheduling.
        match unsafe { libc::sched_setscheduler(self.id, policy, &parameters) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use gyre_protocol::control::build_initial_view;
    use gyre_protocol::testing::build_cluster;

    use super::*;

    fn is_realtime() -> bool {
        // SAFETY: The call takes no pointers.
        let policy = unsafe { libc::sched_getscheduler(0) };
        policy & !libc::SCHED_RESET_ON_FORK == libc::SCHED_FIFO
    }

    /// Calls `action` until the thread's scheduling policy is as expected.
    fn wait_for_policy(expected_is_realtime: bool, action: impl Fn()) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while is_realtime() != expected_is_realtime {
            assert!(
                Instant::now() < deadline,
                "is_realtime did not become {expected_is_realtime}"
            );
            action();
        }
    }

    #[test]
    fn workers_are_not_eligible_once_they_outnumber_the_cores() {
        let mut view = build_initial_view(&build_cluster(3, 0, 3));
        let node = view.workers[0].primary;
        let list_eligibility = |view: &ClusterView, core_count| {
            [0, 1, 2].map(|worker| is_worker_eligible(view, node, worker, core_count))
        };
        assert_eq!(list_eligibility(&view, 1), [true, false, false]);
        view.workers[1].primary = node;
        assert_eq!(list_eligibility(&view, 1), [false; 3]);
        assert_eq!(list_eligibility(&view, 2), [true, true, false]);
    }

    #[test]
    fn thread_has_realtime_priority_only_while_it_is_mostly_idle() {
        let probe = std::thread::spawn(|| Thread::current().set_priority(WATCHDOG_PRIORITY));
        if let Err(error) = probe.join().unwrap() {
            return gyre_testing::report_skipped(format!("real-time priority is refused: {error}"));
        }
        let sleep = || std::thread::sleep(Duration::from_millis(5));
        let alternate_load = || {
            wait_for_policy(true, sleep);
            wait_for_policy(false, std::hint::spin_loop);
            wait_for_policy(true, sleep);
        };
        run_with_realtime_priority(WORKER_PRIORITY, || true, alternate_load).unwrap();
        assert!(!is_realtime());
    }
}
