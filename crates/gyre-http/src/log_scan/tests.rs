//! The order and the memory of scans of a generated log.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::*;

const READ_DURATION: Duration = Duration::from_millis(100);
const BATCH_COUNT: u64 = 40;

/// Sums the bytes of the batches that exist or are being read.
#[derive(Default)]
struct Usage {
    byte_count: AtomicUsize,
    peak_byte_count: AtomicUsize,
    read_count: AtomicUsize,
}

struct CountedBatch {
    offset: u64,
    byte_count: usize,
    usage: Arc<Usage>,
}

impl Drop for CountedBatch {
    fn drop(&mut self) {
        (self.usage.byte_count).fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// Each partition has three batches per epoch, whose sizes repeat `sizes`.
struct GeneratedLog {
    sizes: &'static [usize],
    usage: Arc<Usage>,
}

impl PageSource for GeneratedLog {
    type Batch = CountedBatch;

    /// A page has a large batch, or else a number of batches that varies between calls.
    async fn read_page(&self, request: ReadRequest) -> Result<Page<CountedBatch>, ApiError> {
        let read_index = self.usage.read_count.fetch_add(1, Ordering::Relaxed);
        let max_count = if self.sizes.len() == 1 {
            1
        } else {
            read_index % 5
        };
        let start = request.cursor.unwrap_or(0);
        let end = BATCH_COUNT.min(start + max_count as u64);
        let create_batch = |offset| {
            let byte_count = self.sizes[offset as usize % self.sizes.len()];
            let total = self
                .usage
                .byte_count
                .fetch_add(byte_count, Ordering::Relaxed)
                + byte_count;
            (self.usage.peak_byte_count).fetch_max(total, Ordering::Relaxed);
            CountedBatch {
                offset,
                byte_count,
                usage: Arc::clone(&self.usage),
            }
        };
        let batches = (start..end).map(create_batch).collect();
        sleep(READ_DURATION).await;
        Ok((batches, (end < BATCH_COUNT).then_some(end)))
    }

    fn measure_batch(batch: &CountedBatch) -> (Epoch, usize) {
        (batch.offset / 3, batch.byte_count)
    }
}

async fn open_scan(
    sizes: &'static [usize],
    usage: &Arc<Usage>,
    budget: &ReplyBudget,
) -> LogScan<GeneratedLog> {
    let usage = Arc::clone(usage);
    let scan = LogScan::open(
        GeneratedLog { sizes, usage },
        3,
        0..=Epoch::MAX,
        budget.clone(),
    );
    scan.await.unwrap()
}

fn create_budget(limit_bytes: usize) -> ReplyBudget {
    ReplyBudget::new(limit_bytes, &crate::connection::create_spare_memory(0))
}

#[tokio::test(start_paused = true)]
async fn batches_of_any_size_are_read_once_and_in_order() {
    let (usage, budget) = (Arc::default(), create_budget(4 << 20));
    let read_all = async || {
        let mut scan = open_scan(&[10, 16 << 20, 2 << 20, 100_000, 1 << 20], &usage, &budget).await;
        let mut positions = Vec::new();
        while let Some((partition, batch)) = scan.read_batch().await.unwrap() {
            positions.push((batch.offset / 3, partition, batch.offset));
        }
        positions
    };
    for positions in futures::future::join_all((0..4).map(|_| read_all())).await {
        assert!(positions.is_sorted_by(|earlier, later| earlier < later));
        assert_eq!(positions.len() as u64, 3 * BATCH_COUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn paused_scans_hold_a_page_per_partition_and_share_the_memory_for_large_batches() {
    for (sizes, max_bytes) in [(&[1 << 20], 16 * (3 << 20)), (&[16 << 20], 6 * (16 << 20))] {
        let (usage, budget) = (Arc::<Usage>::default(), create_budget(32 << 20));
        let pause_scan = async || {
            let mut scan = open_scan(sizes, &usage, &budget).await;
            let _batch = scan.read_batch().await.unwrap();
            std::future::pending::<()>().await;
        };
        let scans = futures::future::join_all((0..16).map(|_| pause_scan()));
        assert!(timeout(Duration::from_secs(60), scans).await.is_err());
        let peak_bytes = usage.peak_byte_count.load(Ordering::Relaxed);
        assert!(peak_bytes <= max_bytes, "peak_bytes is {peak_bytes}");
    }
}

/// A known issue: a scan keeps its batch in memory for as long as its client takes.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the scan waits for the slow one")]
async fn slow_scan_of_a_large_batch_delays_no_other_without_spare_memory() {
    let (usage, budget) = (Arc::default(), create_budget(16 << 20));
    let mut slow_scan = open_scan(&[16 << 20], &usage, &budget).await;
    let _batch = slow_scan.read_batch().await.unwrap();
    let mut scan = open_scan(&[16 << 20], &usage, &budget).await;
    let result = timeout(Duration::from_secs(10), scan.read_batch()).await;
    assert!(result.is_ok(), "the scan waits for the slow one");
}

#[tokio::test(start_paused = true)]
async fn reads_of_canceled_scans_count_until_they_end() {
    let (usage, budget) = (Arc::<Usage>::default(), create_budget(32 << 20));
    for _ in 0..100 {
        let scan = open_scan(&[1 << 20], &usage, &budget);
        assert!(timeout(READ_DURATION / 100, scan).await.is_err());
    }
    sleep(10 * READ_DURATION).await;
    let read_count = usage.read_count.load(Ordering::Relaxed);
    assert!(read_count <= 8, "read_count is {read_count}");
    assert_eq!(usage.byte_count.load(Ordering::Relaxed), 0);
}
