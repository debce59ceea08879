//! What the bridge has saved.

use std::fmt::{self, Display};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use gyre_model::Epoch;
use gyre_model::api::Receipt;
use indicatif::HumanCount;
use tokio::time::Instant;

use super::consumer::Offsets;
use super::messages::print_message;
use super::monitor::TopicMonitor;

const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// What this run has done.
#[derive(Clone, Copy, Default, PartialEq, serde::Serialize)]
pub(super) struct CopyTotals {
    saved_event_count: u64,
    invalid_record_count: u64,
    /// The last epoch that received events.
    last_epoch: Option<Epoch>,
}

impl Display for CopyTotals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let event_count = HumanCount(self.saved_event_count);
        write!(formatter, "saved {event_count} events")?;
        if let Some(epoch) = self.last_epoch {
            write!(formatter, ", the last in epoch {epoch}")?;
        }
        let record_count = HumanCount(self.invalid_record_count);
        write!(formatter, "; {record_count} invalid records")
    }
}

/// The totals, and the saved cursor of each partition.
#[derive(Default)]
pub(super) struct Progress(Mutex<(CopyTotals, Offsets)>);

impl Progress {
    fn lock(&self) -> MutexGuard<'_, (CopyTotals, Offsets)> {
        self.0.lock().expect("no update panics")
    }

    pub fn get_totals(&self) -> CopyTotals {
        self.lock().0
    }

    pub fn record_cursor(&self, partition: i32, offset: i64) {
        self.lock().1.insert(partition, offset);
    }

    /// Stops reporting the partitions for which `is_copied` is false.
    pub fn retain_cursors(&self, is_copied: impl Fn(i32) -> bool) {
        self.lock().1.retain(|&partition, _| is_copied(partition));
    }

    pub fn record_receipt(&self, receipt: Receipt) {
        let totals = &mut self.lock().0;
        if receipt.event_count > 0 {
            totals.saved_event_count += u64::from(receipt.event_count);
            totals.last_epoch = totals.last_epoch.max(Some(receipt.epoch));
        }
    }

    pub fn record_invalid_records(&self, record_count: usize) {
        self.lock().0.invalid_record_count += record_count as u64;
    }

    /// Prints the totals and the lag whenever they change, and copies the cursors to Kafka.
    pub async fn report_periodically(&self, monitor: &TopicMonitor) -> ! {
        let (mut previous, mut previous_at) = ((CopyTotals::default(), None), Instant::now());
        loop {
            tokio::time::sleep(REPORT_INTERVAL).await;
            let (totals, cursors) = self.lock().clone();
            let elapsed = std::mem::replace(&mut previous_at, Instant::now()).elapsed();
            let ends = monitor.fetch_available_high_watermarks(cursors.keys().copied().collect());
            let Ok(ends) = ends.await else { continue };
            let unavailable_count = cursors.len() - ends.len();
            let count_lag = |(partition, end): (_, i64)| (end - cursors[&partition]).max(0) as u64;
            let lag = ends.into_iter().map(count_lag).sum();
            let report = (totals, Some((lag, unavailable_count)));
            if previous != report && !cursors.is_empty() {
                let event_count = totals.saved_event_count - previous.0.saved_event_count;
                let rate = HumanCount((event_count as f64 / elapsed.as_secs_f64()) as u64);
                let lag_text = HumanCount(lag);
                let suffix = match unavailable_count {
                    0 => String::new(),
                    _ => format!(" in the available partitions; {unavailable_count} unavailable"),
                };
                print_message(format_args!(
                    "{totals}; {rate} events/s; lag {lag_text} records{suffix}"
                ));
                previous = report;
                _ = monitor.commit_offsets(&cursors);
            }
        }
    }
}
