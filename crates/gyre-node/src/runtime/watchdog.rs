//! Finds service threads that are blocked for good.
//!
//! A step of a load or a restore can take minutes, so elapsed time proves nothing. A thread is stuck
//! if it has work and uses no processor time at all. Computing, reading a file and polling for
//! memory all use some. A thread that waits for a core is starved, not stuck. See `journal/environment-limits.md`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use gyre_fs::TASK_THREAD_NAME;
use gyre_protocol::ServiceId;
use parking_lot::Mutex;

use super::mailbox::Mailbox;

/// The consecutive samples without progress after which a thread is stuck. Counting samples instead
/// of time keeps a pause of the whole process from counting.
const STUCK_SAMPLE_COUNT: u32 = 10;

struct MonitoredThread {
    mailbox: Arc<Mailbox>,
    clock: ThreadClock,
    /// The thread's `stat` file, if the system has one.
    stat_path: Option<PathBuf>,
    cpu_time: Option<Duration>,
    stalled_sample_count: u32,
    /// The samples since `mailbox` was closed.
    closed_sample_count: u32,
}

/// The running service threads of a node.
#[derive(Default)]
pub struct Watchdog {
    threads: Mutex<BTreeMap<ServiceId, MonitoredThread>>,
}

impl Watchdog {
    /// Monitors the calling thread while `run` serves the `mailbox` of `service`. `run` must not panic.
    pub fn monitor_service<T>(
        &self,
        service: ServiceId,
        mailbox: &Arc<Mailbox>,
        run: impl FnOnce() -> T,
    ) -> T {
        let thread = MonitoredThread {
            mailbox: Arc::clone(mailbox),
            clock: ThreadClock::for_current_thread(),
            stat_path: std::fs::canonicalize("/proc/thread-self/stat").ok(),
            cpu_time: None,
            stalled_sample_count: 0,
            closed_sample_count: 0,
        };
        self.threads.lock().insert(service, thread);
        let result = run();
        self.threads.lock().remove(&service);
        result
    }

    /// Takes one sample of every thread.
    pub fn sample_threads(&self) {
        for (service, thread) in self.threads.lock().iter_mut() {
            thread.closed_sample_count += u32::from(thread.mailbox.is_closed());
            let cpu_time = thread.clock.read_cpu_time();
            if cpu_time.is_some()
                && cpu_time == thread.cpu_time
                && thread.mailbox.is_busy()
                && !thread.stat_path.as_deref().is_some_and(is_runnable)
                && !(*service == ServiceId::Store && is_any_store_task_runnable())
            {
                thread.stalled_sample_count += 1;
            } else {
                (thread.cpu_time, thread.stalled_sample_count) = (cpu_time, 0);
            }
            if thread.stalled_sample_count == STUCK_SAMPLE_COUNT {
                tracing::error!(%service, "a thread is stuck: it has work, but does not run");
            }
        }
    }

    /// Returns the services that were stuck at the last sample.
    pub fn list_stuck_services(&self) -> Vec<ServiceId> {
        (self.threads.lock().iter())
            .filter(|(_, thread)| thread.stalled_sample_count >= STUCK_SAMPLE_COUNT)
            .map(|(&service, _)| service)
            .collect()
    }

    /// Returns the workers whose threads have not ended long after their removal. Unlike a stuck
    /// thread, such a one may be in a step that is only long.
    pub fn list_overdue_workers(&self) -> Vec<ServiceId> {
        (self.threads.lock().iter())
            .filter(|(service, _)| matches!(service, ServiceId::Worker(_)))
            .filter(|(_, thread)| thread.closed_sample_count >= STUCK_SAMPLE_COUNT)
            .map(|(&service, _)| service)
            .collect()
    }
}

/// Returns whether the thread with the `stat` file at `path` is running or waits for a core.
fn is_runnable(path: &Path) -> bool {
    let stat = std::fs::read_to_string(path).unwrap_or_default();
    // The state follows the thread's name, which is in parentheses and may contain them.
    (stat.rsplit_once(") ")).is_some_and(|(_, fields)| fields.starts_with('R'))
}

/// Returns whether a thread to which the store has passed a task is running or waits for a core.
fn is_any_store_task_runnable() -> bool {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten();
    threads.flatten().map(|entry| entry.path()).any(|path| {
        let name = std::fs::read_to_string(path.join("comm")).unwrap_or_default();
        name.trim_end() == TASK_THREAD_NAME && is_runnable(&path.join("stat"))
    })
}

/// The processor clock of one thread, if the system has such clocks.
struct ThreadClock(Option<libc::clockid_t>);

impl ThreadClock {
    #[cfg(target_os = "linux")]
    fn for_current_thread() -> Self {
        let mut id = 0;
        // SAFETY: The calling thread is alive, and `id` is valid for writes.
        let result = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut id) };
        Self((result == 0).then_some(id))
    }

    #[cfg(not(target_os = "linux"))]
    fn for_current_thread() -> Self {
        Self(None)
    }

    fn read_cpu_time(&self) -> Option<Duration> {
        let mut time = libc::timespec {
            tv_sec: 0,
            tv_nsec: 0,
        };
        // SAFETY: `time` is valid for writes.
        let result = unsafe { libc::clock_gettime(self.0?, &mut time) };
        (result == 0).then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::mpsc::channel;

    use gyre_testing::wait_until;

    use super::*;
    use crate::runtime::mailbox::Closure;

    fn create_mailbox(is_busy: bool) -> Arc<Mailbox> {
        let mailbox = Arc::<Mailbox>::default();
        if is_busy {
            (mailbox.receive_all(&mut Vec::new(), Some(Duration::ZERO))).unwrap();
        }
        mailbox
    }

    #[test]
    fn blocked_thread_is_stuck_and_idle_or_computing_threads_are_not() {
        let watchdog = &Watchdog::default();
        let [blocked, idle, computing] = [0, 1, 2].map(|index| ServiceId::worker(0, index));
        std::thread::scope(|scope| {
            let _senders = [(blocked, true), (idle, false)].map(|(service, is_busy)| {
                let (sender, receiver) = channel::<()>();
                let mailbox = create_mailbox(is_busy);
                scope
                    .spawn(move || watchdog.monitor_service(service, &mailbox, || receiver.recv()));
                sender
            });
            watchdog.monitor_service(computing, &create_mailbox(true), || {
                wait_until("a stuck thread", || {
                    watchdog.sample_threads();
                    !watchdog.list_stuck_services().is_empty()
                });
                (0..STUCK_SAMPLE_COUNT).for_each(|_| watchdog.sample_threads());
                assert_eq!(watchdog.list_stuck_services(), [blocked]);
            });
        });
        assert_eq!(watchdog.list_stuck_services(), []);
    }

    #[test]
    fn runnable_thread_without_processor_time_is_not_stuck() {
        let (watchdog, (sender, receiver)) = (&Watchdog::default(), channel::<()>());
        std::thread::scope(|scope| {
            let (_sender, mailbox) = (sender, create_mailbox(true));
            let wait = move || receiver.recv();
            scope.spawn(move || watchdog.monitor_service(ServiceId::Store, &mailbox, wait));
            wait_until("a stuck thread", || {
                watchdog.sample_threads();
                !watchdog.list_stuck_services().is_empty()
            });
            // The sampling thread is runnable, while the monitored clock stands still.
            for thread in watchdog.threads.lock().values_mut() {
                thread.stat_path = Some("/proc/thread-self/stat".into());
            }
            (0..STUCK_SAMPLE_COUNT).for_each(|_| watchdog.sample_threads());
            assert_eq!(watchdog.list_stuck_services(), []);
        });
    }

    #[test]
    fn store_that_waits_for_a_computing_task_is_not_stuck() {
        let (watchdog, (sender, receiver)) = (&Watchdog::default(), channel::<()>());
        let sample_threads = move || {
            (0..10 * STUCK_SAMPLE_COUNT).for_each(|_| watchdog.sample_threads());
            watchdog.list_stuck_services()
        };
        std::thread::scope(|scope| {
            let (_sender, mailbox) = (sender, create_mailbox(true));
            let wait = move || receiver.recv();
            scope.spawn(move || watchdog.monitor_service(ServiceId::Store, &mailbox, wait));
            wait_until("a stuck store", || !sample_threads().is_empty());
            let builder = std::thread::Builder::new().name(TASK_THREAD_NAME.to_owned());
            let task = builder.spawn_scoped(scope, sample_threads).unwrap();
            assert_eq!(task.join().unwrap(), []);
        });
    }

    #[test]
    fn running_thread_of_a_removed_worker_is_overdue_until_it_ends() {
        let (watchdog, service) = (Watchdog::default(), ServiceId::worker(0, 0));
        let mailbox = create_mailbox(true);
        let take_samples = |count| {
            (0..count).for_each(|_| watchdog.sample_threads());
            watchdog.list_overdue_workers()
        };
        watchdog.monitor_service(service, &mailbox, || {
            assert_eq!(take_samples(2 * STUCK_SAMPLE_COUNT), []);
            mailbox.close(Closure::Removed);
            assert_eq!(take_samples(STUCK_SAMPLE_COUNT - 1), []);
            assert_eq!(take_samples(1), [service]);
        });
        assert_eq!(take_samples(1), []);
    }

    /// A known issue: the watchdog counts any processor time as progress.
    #[test]
    #[should_panic(expected = "the spinning thread is not detected")]
    fn thread_that_spins_without_progress_is_stuck() {
        let (watchdog, service) = (Watchdog::default(), ServiceId::worker(0, 0));
        watchdog.monitor_service(service, &create_mailbox(true), || {
            let clock = ThreadClock::for_current_thread();
            for _ in 0..10 * STUCK_SAMPLE_COUNT {
                let start_time = clock.read_cpu_time().unwrap();
                while clock.read_cpu_time() == Some(start_time) {
                    std::hint::spin_loop();
                }
                watchdog.sample_threads();
            }
            let services = watchdog.list_stuck_services();
            assert_eq!(services, [service], "the spinning thread is not detected");
        });
    }
}
