//! When a node returns free memory to the operating system, and when it takes huge pages.
//!
//! On a virtual machine the first touch of a page can cost 10 ms per MiB, and a huge page blocks
//! the core for all of its 2 MiB. Every round waits for the slowest worker, so while epochs flow a
//! node keeps its free memory and grows in small pages. See `journal/memory.md`.

#[cfg(all(
    target_os = "linux",
    target_pointer_width = "64",
    feature = "global-allocator"
))]
mod overflow_file;
#[cfg(all(target_os = "linux", target_pointer_width = "64"))]
mod sparse_arena;
#[cfg(feature = "global-allocator")]
pub mod thread_cache;
#[cfg(all(
    target_os = "linux",
    target_pointer_width = "64",
    feature = "global-allocator"
))]
mod thread_timer;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use gyre_node::NodeHandle;
use gyre_protocol::WorkerId;
use gyre_protocol::control::{ClusterView, MemoryUsage, RefusalReason};
use gyre_protocol::memory::{measure_total_bytes, release_free_pages, request_page_release};
use mimalloc::sys::{mi_option_arena_purge_min_size, mi_option_purge_delay};
use rlimit::Resource;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The time without a complete epoch from which a node is taken to do bulk work, such as a load.
const STALL_TIME: Duration = Duration::from_secs(2);

/// The growth per [`POLL_INTERVAL`] from which huge pages are used although epochs complete.
const BULK_GROWTH_BYTES: u64 = 16 << 20;

/// The least memory limit under which a node takes huge pages. They make the unused parts of every
/// thread's allocator pages resident, about 30 MiB, which no purge returns.
const MIN_HUGE_PAGE_LIMIT_BYTES: u64 = 1 << 30;

/// How long a thread of the async runtime waits in [`run_on_runtime_threads`] for the others.
const RENDEZVOUS_TIMEOUT: Duration = Duration::from_millis(50);

const MAX_PURGE_INTERVAL: Duration = Duration::from_secs(120);

/// How long every observation purges after a worker has left the node, whose thread frees its state.
const WORKER_RELEASE_TIME: Duration = Duration::from_secs(5);

/// Keeps mimalloc's own timer from purging. Turning the timer off would disable forced purges too.
const ALLOCATOR_PURGE_DELAY: Duration = Duration::from_hours(24);

/// Runs before `main`, because the first allocation would map an arena of 1 GiB.
#[cfg(target_os = "linux")]
#[used]
#[unsafe(link_section = ".init_array.00100")]
static CONSTRUCTOR: extern "C" fn() = conserve_address_space;

/// Returns the least resource limit that counts mapped memory, whether or not it is resident.
fn get_mapping_limit() -> Option<u64> {
    let limits = [Resource::DATA, Resource::AS].map(|resource| resource.get_soft().ok());
    (limits.into_iter().flatten().min()).filter(|&limit| limit != rlimit::INFINITY)
}

/// Under such a limit, makes the allocators map little more than is in use, and unmap what is
/// freed. The mapped bytes then show how much the node can still allocate.
#[cfg(target_os = "linux")]
extern "C" fn conserve_address_space() {
    use mimalloc::sys::{
        mi_option_arena_max_object_size, mi_option_arena_reserve, mi_option_remap_threshold,
    };

    let Some(limit_bytes) = get_mapping_limit() else {
        return;
    };
    // The sizes are in KiB.
    mimalloc::option_set(mi_option_arena_reserve, 32 << 10);
    mimalloc::option_set(mi_option_arena_max_object_size, 1 << 10);
    mimalloc::option_set(mi_option_remap_threshold, 0);
    #[cfg(target_pointer_width = "64")]
    sparse_arena::register_arena(limit_bytes);
    // By default glibc reserves 64 MiB for each thread.
    #[cfg(target_env = "gnu")]
    // SAFETY: `mallopt` takes no pointers, and no other thread runs yet.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

#[cfg(not(all(
    target_os = "linux",
    target_pointer_width = "64",
    feature = "global-allocator"
)))]
mod overflow_file {
    pub fn enable_overflow(_: &std::path::Path) -> std::io::Result<()> {
        Ok(())
    }

    pub fn release_free_pages() {}

    pub fn measure_unused_bytes() -> u64 {
        0
    }
}

/// What to do after one observation.
#[derive(Debug, PartialEq, Eq)]
struct Decision {
    must_purge: bool,
    uses_huge_pages: bool,
}

/// Decides from a node's progress and resident memory.
struct PurgePolicy {
    completion_time: Option<Instant>,
    purge_deadline: Instant,
    previous_bytes: u64,
    /// The resident bytes at the first observation after the last purge.
    purged_bytes: Option<u64>,
    /// Whether no checkpoint has been committed since bulk work ended.
    has_unsaved_bulk_work: bool,
    workers: Vec<WorkerId>,
    release_end_time: Instant,
    /// The least unused bytes of the overflow since its last release.
    min_unused_bytes: u64,
}

impl PurgePolicy {
    fn new(now: Instant) -> Self {
        Self {
            completion_time: None,
            purge_deadline: now + MAX_PURGE_INTERVAL,
            previous_bytes: 0,
            purged_bytes: None,
            has_unsaved_bulk_work: false,
            workers: Vec::new(),
            release_end_time: now,
            min_unused_bytes: 0,
        }
    }

    fn is_stalled(&self, now: Instant) -> bool {
        (self.completion_time).is_none_or(|time| now - time >= STALL_TIME)
    }

    /// Records a committed checkpoint. The first after bulk work frees its own large buffers and the
    /// retained batches, which the purge at the end of that work could not return.
    fn record_checkpoint(&mut self, now: Instant) {
        if std::mem::take(&mut self.has_unsaved_bulk_work) {
            self.purge_deadline = now + POLL_INTERVAL;
        }
    }

    /// Records the node's `workers`. The free memory of one that has left would count against the
    /// failover reserve. Rebuilds end often, so they count only from half of the threshold, where the
    /// workers of two such nodes no longer fit on one.
    fn record_workers(&mut self, now: Instant, workers: Vec<WorkerId>, usage: MemoryUsage) {
        let is_reserve_at_risk = usage.resident_bytes >= usage.threshold_bytes() / 2;
        let mut former_workers = self.workers.iter().filter(|id| !workers.contains(id));
        if former_workers.any(|id| is_reserve_at_risk || !id.is_rebuild()) {
            self.release_end_time = now + WORKER_RELEASE_TIME;
        }
        self.workers = workers;
    }

    /// Records that the cluster refuses input for lack of memory. The failover reserve depends on the
    /// resident memory of all nodes, so none may keep free pages meanwhile.
    fn record_refusal(&mut self, now: Instant) {
        self.purge_deadline = now;
    }

    /// Records the overflow's `unused_bytes`, and returns whether all threads must release their pages.
    /// Those bytes take the disk but cause no refusal, which would otherwise have that effect.
    fn record_unused_overflow(&mut self, unused_bytes: u64, usage: MemoryUsage) -> bool {
        let must_release = unused_bytes > self.min_unused_bytes + usage.limit_bytes / 16;
        if must_release || unused_bytes < self.min_unused_bytes {
            self.min_unused_bytes = unused_bytes;
        }
        must_release
    }

    /// Takes the node's `usage`, and whether an epoch has completed since the last call.
    fn observe(&mut self, now: Instant, usage: MemoryUsage, has_completed: bool) -> Decision {
        if has_completed {
            if self.is_stalled(now) {
                self.purge_deadline = self.purge_deadline.min(now + STALL_TIME);
                self.has_unsaved_bulk_work = true;
            }
            self.completion_time = Some(now);
        }
        let resident_bytes = usage.resident_bytes;
        let purged_bytes = *self.purged_bytes.get_or_insert(resident_bytes);
        let previous_bytes = std::mem::replace(&mut self.previous_bytes, resident_bytes);
        let is_bulk = self.is_stalled(now) || resident_bytes >= previous_bytes + BULK_GROWTH_BYTES;
        let must_purge = now >= self.purge_deadline
            || now < self.release_end_time
            || is_near_limit(usage)
            || resident_bytes > purged_bytes + purged_bytes / 8;
        if must_purge {
            self.purge_deadline = now + MAX_PURGE_INTERVAL;
            self.purged_bytes = None;
        }
        Decision {
            must_purge,
            uses_huge_pages: is_bulk && usage.limit_bytes >= MIN_HUGE_PAGE_LIMIT_BYTES,
        }
    }
}

fn is_near_limit(usage: MemoryUsage) -> bool {
    usage.resident_bytes >= usage.threshold_bytes() / 4 * 3
}

/// Returns whether `view` refuses input for a reason that less resident memory could end.
fn is_short_of_memory(view: &ClusterView) -> bool {
    view.memory_shortage.is_some()
        || !matches!(view.refusal_reason, None | Some(RefusalReason::JobLimit(_)))
}

/// Calls `work` on each thread of the async runtime that becomes available within
/// [`RENDEZVOUS_TIMEOUT`]. A task cannot select its thread, so each blocks its own until all have one.
async fn run_on_runtime_threads(work: fn()) {
    let thread_count = tokio::runtime::Handle::current().metrics().num_workers();
    let deadline = Instant::now() + RENDEZVOUS_TIMEOUT;
    let started_count = Arc::new(AtomicUsize::new(0));
    let mut tasks = tokio::task::JoinSet::new();
    for started_count in std::iter::repeat_n(started_count, thread_count) {
        tasks.spawn(async move {
            started_count.fetch_add(1, Ordering::Relaxed);
            work();
            while started_count.load(Ordering::Relaxed) < thread_count && Instant::now() < deadline
            {
                std::thread::sleep(Duration::from_micros(200));
            }
        });
    }
    tasks.join_all().await;
}

/// Prepares the allocator before a node's threads start, given the setting `memory_limit_bytes`.
/// A small node gets no huge pages, and the workers overflow into `data_directory`.
pub fn prepare_pages(configured_bytes: u64, data_directory: &Path) {
    gyre_dataflow::set_mapping_hook(gyre_protocol::guard_mapping);
    if get_mapping_limit().is_none() {
        gyre_protocol::set_release_hook(release_thread_pages);
    }
    // The file's mapping would use up a limit on the address space.
    if Resource::AS
        .get_soft()
        .is_ok_and(|limit| limit == rlimit::INFINITY)
        && let Err(error) = overflow_file::enable_overflow(data_directory)
    {
        tracing::warn!(
            "workers will wait at the memory limit instead of using {}: {error}",
            data_directory.display()
        );
    }
    let limits = [configured_bytes, measure_total_bytes().unwrap_or(0)];
    if (limits.iter()).any(|limit| (1..MIN_HUGE_PAGE_LIMIT_BYTES).contains(limit)) {
        allow_huge_pages(false);
    }
}

fn release_thread_pages() {
    overflow_file::release_free_pages();
    mimalloc::collect(true);
}

/// Applies the [`PurgePolicy`] to the process of `node`, forever.
pub async fn manage_pages(node: NodeHandle) {
    // By default mimalloc purges only whole huge pages, and on a timer of its own.
    mimalloc::option_set(mi_option_arena_purge_min_size, 64);
    mimalloc::option_set(
        mi_option_purge_delay,
        ALLOCATOR_PURGE_DELAY.as_millis() as _,
    );
    let mut policy = PurgePolicy::new(Instant::now());
    let mut complete_epoch = node.watch_complete();
    let mut checkpoint_epoch = None;
    while let Ok(has_completed) = complete_epoch.has_changed() {
        complete_epoch.mark_unchanged();
        let epoch = node.get_view().and_then(|view| view.checkpoint_epoch());
        if std::mem::replace(&mut checkpoint_epoch, epoch) != epoch {
            policy.record_checkpoint(Instant::now());
        }
        if let Some(usage) = node.measure_memory() {
            let view = node.get_view();
            if let Some(view) = &view {
                let workers = view.list_worker_services(node.node_id());
                policy.record_workers(Instant::now(), workers, usage);
            }
            let is_refusing = view.is_some_and(|view| is_short_of_memory(&view));
            if is_refusing {
                policy.record_refusal(Instant::now());
            }
            let decision = policy.observe(Instant::now(), usage, has_completed);
            allow_huge_pages(decision.uses_huge_pages);
            if decision.must_purge {
                _ = tokio::task::spawn_blocking(|| mimalloc::collect(true)).await;
            }
            // This follows the purge, so that the other threads release only their own pages.
            let unused_bytes = overflow_file::measure_unused_bytes();
            if policy.record_unused_overflow(unused_bytes, usage) || is_refusing {
                request_page_release();
                run_on_runtime_threads(release_free_pages).await;
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Sets whether a page fault may take a transparent huge page. Existing ones stay.
#[cfg(target_os = "linux")]
fn allow_huge_pages(is_allowed: bool) {
    let (flag, unused) = (libc::c_ulong::from(!is_allowed), 0 as libc::c_ulong);
    // SAFETY: This option takes no pointers, and only changes how pages are allocated.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, flag, unused, unused, unused) };
}

#[cfg(not(target_os = "linux"))]
fn allow_huge_pages(_: bool) {}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_usage(mebibytes: u64) -> MemoryUsage {
        MemoryUsage {
            resident_bytes: mebibytes << 20,
            growth_bytes: 0,
            transient_bytes: 0,
            overflow_bytes: 0,
            spare_overflow_bytes: 0,
            awaited_bytes: 0,
            limit_bytes: 1024 << 20,
            max_limit_bytes: 1024 << 20,
        }
    }

    /// Observes each `(resident_mebibytes, has_completed)` a second apart, under a 1 GiB limit.
    /// Returns the indexes of the purges, and those of the observations that allow huge pages.
    fn run_policy(observations: &[(u64, bool)]) -> (Vec<u64>, Vec<u64>) {
        let start = Instant::now();
        let mut policy = PurgePolicy::new(start);
        let (mut purges, mut huge_pages) = (Vec::new(), Vec::new());
        for (&(mebibytes, has_completed), index) in observations.iter().zip(0..) {
            let usage = create_usage(mebibytes);
            let decision = policy.observe(start + Duration::from_secs(index), usage, has_completed);
            purges.extend(decision.must_purge.then_some(index));
            huge_pages.extend(decision.uses_huge_pages.then_some(index));
        }
        (purges, huge_pages)
    }

    #[test]
    fn load_uses_huge_pages_and_is_purged_as_it_grows_and_after_it_ends() {
        let load = [(10, false), (300, false), (500, false), (500, true)];
        let observations = [&load[..], &[(300, true); 20]].concat();
        assert_eq!(run_policy(&observations), (vec![1, 5], vec![0, 1, 2]));
    }

    #[test]
    fn node_with_a_small_limit_takes_no_huge_pages() {
        let usage = MemoryUsage {
            limit_bytes: 256 << 20,
            ..create_usage(100)
        };
        let now = Instant::now();
        let decision = PurgePolicy::new(now).observe(now, usage, false);
        assert!(!decision.uses_huge_pages);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn repeated_work_reaches_every_thread_of_the_runtime() {
        static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
        thread_local! {
            static REGISTRATION: usize = THREAD_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        let deadline = Instant::now() + Duration::from_secs(120);
        while THREAD_COUNT.load(Ordering::Relaxed) < 4 {
            assert!(Instant::now() < deadline, "a thread never runs the work");
            let task = run_on_runtime_threads(|| REGISTRATION.with(|_| ()));
            tokio::spawn(task).await.unwrap();
        }
    }

    #[test]
    fn memory_freed_by_a_long_epoch_is_purged() {
        let observations = [[(300, true); 5], [(300, false); 5], [(300, true); 5]].concat();
        assert_eq!(run_policy(&observations).0, [2, 12]);
    }

    #[test]
    fn only_the_first_checkpoint_after_a_load_causes_a_purge() {
        let start = Instant::now();
        let mut policy = PurgePolicy::new(start);
        let must_purge = |&second: &u64| {
            let now = start + Duration::from_secs(second);
            if [5, 8, 11].contains(&second) {
                policy.record_checkpoint(now);
            }
            policy.observe(now, create_usage(300), true).must_purge
        };
        assert_eq!(Vec::from_iter((0..15).filter(must_purge)), [2, 6]);
    }

    #[test]
    fn memory_of_a_retired_worker_is_purged() {
        let start = Instant::now();
        let mut policy = PurgePolicy::new(start);
        let must_purge = |&second: &u64| {
            let now = start + Duration::from_secs(second);
            let generations = u64::from(second >= 10)..=u64::from(second >= 5);
            let workers = generations.map(|generation| WorkerId {
                generation,
                index: 0,
            });
            policy.record_workers(now, workers.collect(), create_usage(300));
            policy.observe(now, create_usage(300), true).must_purge
        };
        assert_eq!(
            Vec::from_iter((0..20).filter(must_purge)),
            [2, 10, 11, 12, 13, 14]
        );
    }

    #[test]
    fn memory_of_a_rebuild_is_purged_if_it_could_use_up_the_failover_reserve() {
        let rebuild_worker = WorkerId {
            generation: u64::MAX,
            index: 0,
        };
        assert!(rebuild_worker.is_rebuild());
        for (mebibytes, is_purge_expected) in [(300, false), (450, true)] {
            let (now, usage) = (Instant::now(), create_usage(mebibytes));
            let mut policy = PurgePolicy::new(now);
            policy.record_workers(now, vec![rebuild_worker], usage);
            assert!(!policy.observe(now, usage, true).must_purge);
            policy.record_workers(now, Vec::new(), usage);
            assert_eq!(
                policy.observe(now, usage, true).must_purge,
                is_purge_expected
            );
        }
    }

    #[test]
    fn node_purges_while_the_failover_reserve_refuses_input() {
        let (now, usage) = (Instant::now(), create_usage(300));
        let mut policy = PurgePolicy::new(now);
        policy.record_refusal(now);
        assert!(policy.observe(now, usage, true).must_purge);
        assert!(!policy.observe(now, usage, true).must_purge);
    }

    #[test]
    fn overflow_is_released_once_after_each_growth_of_its_unused_part() {
        let mut policy = PurgePolicy::new(Instant::now());
        let releases = [10, 500, 500, 20, 60, 100]
            .map(|mebibytes| policy.record_unused_overflow(mebibytes << 20, create_usage(300)));
        assert_eq!(releases, [false, true, false, false, false, true]);
    }

    #[test]
    fn node_near_its_limit_purges_during_bulk_work() {
        let observations = [(500, false), (700, false), (700, false)];
        assert_eq!(run_policy(&observations).0, [1, 2]);
    }
}
