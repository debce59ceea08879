//! Keeps the cores of a virtual machine from halting while its workers compute.
//!
//! A host may take milliseconds to resume a halted virtual core, and a round pays that for each thread
//! on its path. A poller spins at the priority `SCHED_IDLE`, so any other thread preempts it.
//! See `journal/machine-exchange.md`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::Thread;
use std::time::{Duration, Instant};

use gyre_protocol::ServiceContext;

/// A shorter poll of a worker starts no polling, so that an idle cluster stays idle.
const MIN_WORK_TIME: Duration = Duration::from_micros(500);

/// A node polls only if it has at most this many cores per worker.
const MAX_CORES_PER_WORKER: usize = 2;

/// The value of `Deadline::microseconds` that ends the threads.
const STOPPED: u64 = u64::MAX;

/// The end of the polling.
struct Deadline {
    origin: Instant,
    microseconds: AtomicU64,
}

impl Deadline {
    fn get_elapsed_microseconds(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    fn run_poller(&self) {
        loop {
            match self.microseconds.load(Ordering::Relaxed) {
                STOPPED => return,
                end if end <= self.get_elapsed_microseconds() => std::thread::park(),
                _ => {
                    (0..64).for_each(|_| std::hint::spin_loop());
                    std::thread::yield_now();
                }
            }
        }
    }
}

/// One thread per core. They end when this is dropped.
pub struct IdlePollers {
    poll_time: Duration,
    deadline: Arc<Deadline>,
    threads: Vec<Thread>,
}

impl IdlePollers {
    /// Returns pollers that spin for `idle_poll_time` after each computation, unless that is zero, the
    /// machine is shared, is not virtual or has one core, or a quota limits the process's processor time.
    pub fn start_if_useful(context: &ServiceContext) -> io::Result<Option<Self>> {
        let (poll_time, cores) = (context.settings.idle_poll_time, list_cores()?);
        let has_quota = std::thread::available_parallelism()?.get() < cores.len();
        if poll_time.is_zero()
            || context.cluster.is_on_one_machine()
            || cores.len() == 1
            || has_quota
            || !is_virtual_machine()
        {
            return Ok(None);
        }
        Self::start(poll_time, cores).map(Some)
    }

    fn start(poll_time: Duration, cores: Vec<usize>) -> io::Result<Self> {
        let mut pollers = Self {
            poll_time,
            deadline: Arc::new(Deadline {
                origin: Instant::now(),
                microseconds: AtomicU64::new(0),
            }),
            threads: Vec::new(),
        };
        for core in cores {
            let deadline = Arc::clone(&pollers.deadline);
            let run = move || match confine_thread(core) {
                Ok(()) => deadline.run_poller(),
                Err(error) => tracing::info!(%error, "cannot poll on core {core}"),
            };
            let builder = std::thread::Builder::new().name("idle-poller".to_owned());
            pollers.threads.push(builder.spawn(run)?.thread().clone());
        }
        Ok(pollers)
    }

    /// Records that one of the node's `count_workers()` workers has just computed for `work_time`.
    pub fn record_work(&self, work_time: Duration, count_workers: impl FnOnce() -> usize) {
        if work_time >= MIN_WORK_TIME
            && self.threads.len() <= MAX_CORES_PER_WORKER * count_workers()
        {
            let end = self.deadline.get_elapsed_microseconds() + self.poll_time.as_micros() as u64;
            self.set_deadline(end);
        }
    }

    fn set_deadline(&self, microseconds: u64) {
        (self.deadline.microseconds).fetch_max(microseconds, Ordering::Relaxed);
        self.threads.iter().for_each(Thread::unpark);
    }
}

impl Drop for IdlePollers {
    fn drop(&mut self) {
        self.set_deadline(STOPPED);
    }
}

fn is_virtual_machine() -> bool {
    let description = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    description
        .split_whitespace()
        .any(|flag| flag == "hypervisor")
}

/// Returns the cores on which the calling thread may run.
fn list_cores() -> io::Result<Vec<usize>> {
    // SAFETY: A zeroed `cpu_set_t` is empty, the call gets its size, and each index lies within it.
    unsafe {
        let mut set: libc::cpu_set_t = std::mem::zeroed();
        if libc::sched_getaffinity(0, size_of_val(&set), &mut set) != 0 {
            return Err(io::Error::last_os_error());
        }
        let cores = 0..libc::CPU_SETSIZE as usize;
        Ok(cores.filter(|&core| libc::CPU_ISSET(core, &set)).collect())
    }
}

/// Lets the calling thread run only on `core`, and at the priority `SCHED_IDLE`.
fn confine_thread(core: usize) -> io::Result<()> {
    // SAFETY: `core` lies within the set, both pointers are valid for reads, and only scheduling changes.
    let has_succeeded = unsafe {
        let mut set: libc::cpu_set_t = std::mem::zeroed();
        libc::CPU_SET(core, &mut set);
        libc::sched_setaffinity(0, size_of_val(&set), &set) == 0
            && libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) == 0
    };
    has_succeeded
        .then_some(())
        .ok_or_else(io::Error::last_os_error)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the only poller is runnable, once it has the priority `SCHED_IDLE`.
    fn find_poller_state() -> Option<bool> {
        let tasks = std::fs::read_dir("/proc/self/task").unwrap();
        tasks.flatten().find_map(|task| {
            let stat = std::fs::read_to_string(task.path().join("stat")).ok()?;
            let fields = Vec::from_iter(stat.split_once("(idle-poller) ")?.1.split(' '));
            (fields[38] == libc::SCHED_IDLE.to_string()).then(|| fields[0] == "R")
        })
    }

    /// Calls `action` until [`find_poller_state`] returns `expected_state`.
    fn wait_for_state(expected_state: Option<bool>, action: impl Fn()) {
        let deadline = Instant::now() + Duration::from_secs(120);
        while find_poller_state() != expected_state {
            assert!(
                Instant::now() < deadline,
                "the state did not become {expected_state:?}"
            );
            action();
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn poller_spins_only_after_work_and_ends_with_its_owner() {
        let core = list_cores().unwrap()[0];
        let pollers = IdlePollers::start(Duration::from_millis(50), vec![core]).unwrap();
        pollers.record_work(MIN_WORK_TIME / 2, || 1);
        pollers.record_work(MIN_WORK_TIME, || 0);
        assert_eq!(pollers.deadline.microseconds.load(Ordering::Relaxed), 0);
        wait_for_state(Some(false), || {});
        wait_for_state(Some(true), || pollers.record_work(MIN_WORK_TIME, || 1));
        wait_for_state(Some(false), || {});
        drop(pollers);
        wait_for_state(None, || {});
    }
}
