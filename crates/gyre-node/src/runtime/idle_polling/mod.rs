//! Keeps the cores of a virtual machine from halting while its workers compute, if that saves time.
//!
//! A host may take milliseconds to resume a halted virtual core, and a round pays that for each thread
//! on its path. While a process requests a wake-up latency of zero, Linux polls in its idle loop instead.
//! A spinning thread would not do: the scheduler moves no waiting thread to its core. See
//! `journal/idle-polling.md`.

mod mode;

use std::fs::File;
use std::io::{self, Write};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;

use gyre_protocol::ServiceContext;

use self::mode::{CoreTicks, ModeSelector};

/// Linux's interface for quality-of-service requests on the latency of idle cores.
const LATENCY_DEVICE_PATH: &str = "/dev/cpu_dma_latency";

/// The requests, in microseconds. The second stands for the system's default.
const POLLING_LATENCY: i32 = 0;
const DEFAULT_LATENCY: i32 = -1;

/// A shorter poll of a worker starts no polling, so that an idle cluster stays idle.
const MIN_WORK_TIME: Duration = Duration::from_micros(500);

/// The longest time between two choices of the mode. It spans several periods of a host's quota.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// A node polls only if it has at most this many cores per worker.
const MAX_CORES_PER_WORKER: usize = 2;

/// The handle of the thread that holds the request. The thread ends when this is dropped.
pub struct IdlePolling {
    core_count: usize,
    work_sender: SyncSender<()>,
}

impl IdlePolling {
    /// May poll for `idle_poll_time` after each computation, unless that is zero, the machine is shared,
    /// is not virtual or has one core, or the process may not request it.
    pub fn start_if_useful(context: &ServiceContext) -> io::Result<Option<Self>> {
        let poll_time = context.settings.idle_poll_time;
        let core_count = std::thread::available_parallelism()?.get();
        if poll_time.is_zero()
            || context.cluster.is_on_one_machine()
            || core_count == 1
            || !is_virtual_machine()
        {
            return Ok(None);
        }
        match File::options().write(true).open(LATENCY_DEVICE_PATH) {
            Ok(device) => Self::start(device, CoreTicks::read, poll_time, core_count).map(Some),
            Err(error) => {
                tracing::info!(%error, "idle cores halt; polling needs write access to {LATENCY_DEVICE_PATH}");
                Ok(None)
            }
        }
    }

    fn start(
        device: impl Write + Send + 'static,
        read_ticks: impl FnMut() -> io::Result<CoreTicks> + Send + 'static,
        poll_time: Duration,
        core_count: usize,
    ) -> io::Result<Self> {
        let (work_sender, work_receiver) = mpsc::sync_channel(1);
        let builder = std::thread::Builder::new().name("idle-polling".to_owned());
        builder.spawn(move || {
            if let Err(error) = hold_requests(device, read_ticks, &work_receiver, poll_time) {
                tracing::warn!(%error, "idle cores halt; polling needs /proc/stat and {LATENCY_DEVICE_PATH}");
            }
        })?;
        Ok(Self {
            core_count,
            work_sender,
        })
    }

    /// Records that one of the node's `count_workers()` workers has just computed for `work_time`.
    pub fn record_work(&self, work_time: Duration, count_workers: impl FnOnce() -> usize) {
        if work_time >= MIN_WORK_TIME && self.core_count <= MAX_CORES_PER_WORKER * count_workers() {
            _ = self.work_sender.try_send(());
        }
    }
}

/// Requests the better mode from each message of `work_receiver` until `poll_time` passes without another.
fn hold_requests(
    mut device: impl Write,
    mut read_ticks: impl FnMut() -> io::Result<CoreTicks>,
    work_receiver: &Receiver<()>,
    poll_time: Duration,
) -> io::Result<()> {
    let (mut selector, interval) = (ModeSelector::default(), poll_time.min(SAMPLE_INTERVAL));
    while work_receiver.recv().is_ok() {
        let (mut remaining_time, mut ticks) = (poll_time, read_ticks()?);
        while !remaining_time.is_zero() {
            let latency = match selector.is_polling() {
                true => POLLING_LATENCY,
                false => DEFAULT_LATENCY,
            };
            device.write_all(&latency.to_ne_bytes())?;
            // Sleeping instead of receiving spares the workers a wake-up per computation.
            std::thread::sleep(interval);
            let earlier_ticks = std::mem::replace(&mut ticks, read_ticks()?);
            selector.record_sample(ticks.get_stolen_fraction_since(earlier_ticks));
            remaining_time = match work_receiver.try_recv() {
                Ok(()) => poll_time,
                Err(_) => remaining_time.saturating_sub(interval),
            };
        }
        device.write_all(&DEFAULT_LATENCY.to_ne_bytes())?;
    }
    Ok(())
}

fn is_virtual_machine() -> bool {
    let description = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    description
        .split_whitespace()
        .any(|flag| flag == "hypervisor")
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    /// Returns the latencies that two cores request after `work_time` on one of `worker_count` workers,
    /// if they lose `stolen_percent` of the time.
    fn list_requests(work_time: Duration, worker_count: usize, stolen_percent: u64) -> Vec<i32> {
        let mut sample_count = 0;
        let read_ticks = move || {
            sample_count += 1;
            Ok(CoreTicks {
                stolen: stolen_percent * sample_count,
                total: 100 * sample_count,
            })
        };
        let (mut reader, device) = io::pipe().unwrap();
        let polling = IdlePolling::start(device, read_ticks, 2 * SAMPLE_INTERVAL, 2).unwrap();
        polling.record_work(work_time, || worker_count);
        drop(polling);
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).unwrap();
        Vec::from_iter(bytes.as_chunks().0.iter().copied().map(i32::from_ne_bytes))
    }

    #[test]
    fn polling_is_requested_only_after_work_with_stolen_time_and_then_withdrawn() {
        assert_eq!(list_requests(MIN_WORK_TIME, 1, 20), [-1, 0, -1]);
        assert_eq!(list_requests(MIN_WORK_TIME, 1, 0), [-1; 3]);
        assert!(list_requests(MIN_WORK_TIME / 2, 1, 20).is_empty());
        assert!(list_requests(MIN_WORK_TIME, 0, 20).is_empty());
    }
}
