//! A node's timers and limits.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::control::SettingsProposal;

/// Timers and limits. They never affect results and may differ after a restart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// What the node asks the cluster's settings to be. With it, the node acts only once the
    /// metadata group has settings, and those replace `epoch_interval` and `archive_url`.
    #[serde(skip)]
    pub proposal: Option<Arc<SettingsProposal>>,
    /// The node with its current addresses, which replace those in the view.
    #[serde(skip)]
    pub descriptor: Option<crate::NodeDescriptor>,
    /// The time between seals. Zero means that an epoch is sealed only on request.
    pub epoch_interval: Duration,
    /// The time between checkpoints.
    pub checkpoint_interval: Duration,
    /// The number of epochs that a worker processes concurrently.
    pub max_epochs_in_flight: usize,
    /// The rounds after which an epoch is abandoned because its loop does not converge. An iteration
    /// takes one round per exchange. The limit bounds the batches that are retained for the epoch.
    pub max_rounds_per_epoch: u32,
    /// Whether a panic of an operator, a nondeterministic one or an endless loop stops the node.
    ///
    /// It turns even a failure that a retry would hide into an exit. It is off because the failover
    /// repeats the failure, until no node is left. Turn it on in tests. See `journal/job-api.md`.
    pub stop_on_job_failure: bool,
    /// The crashes after which the process has restarted itself.
    #[serde(skip)]
    pub job_crashes: Vec<crate::job_crash::JobCrash>,
    /// The description of the last crash, even if it prevents nothing.
    #[serde(skip)]
    pub last_job_crash: Option<String>,
    /// The time between heartbeats on an otherwise idle link.
    pub heartbeat_interval: Duration,
    /// The silence after which a node is marked down.
    pub failure_timeout: Duration,
    /// The bytes of accepted but incomplete input per partition above which input is refused.
    pub max_pending_bytes: u64,
    /// The time within which accepted input should complete. Input beyond the rate that allows it is refused.
    pub max_pending_time: Duration,
    /// The free disk space below which input is refused.
    pub min_free_disk_bytes: u64,
    /// Where old input is archived, as `s3://BUCKET[/PREFIX]`. If empty, it stays on the disks.
    pub archive_url: String,
    /// The input of one partition that is uploaded as one object, up to 64 MiB.
    pub archive_object_bytes: u64,
    /// The resident memory at 80% of which input is refused. The node's share of what the machine
    /// and its control group have available is a limit too, and the only one if this is 0.
    pub memory_limit_bytes: u64,
    /// Whether input is refused before the workers of one node would no longer fit on the others.
    pub reserve_failover_memory: bool,
    /// Whether workers are moved off a node that the others keep waiting for.
    pub move_stragglers: bool,
    /// The longest time for which the data of one down or slow node stays in place, although it could move.
    pub max_repair_delay: Duration,
    /// Whether the batches of younger epochs wait to share a write with the oldest epoch's.
    pub shared_tick: bool,
    /// `shared_tick` applies only if a node exchanges batches with more nodes than this, per worker
    /// that it hosts. With fewer, it pays to compute one epoch while another is on the network.
    pub max_pipelined_peers: usize,
    /// Whether workers have real-time priority while they are idle for much of the time. It has no
    /// effect if all nodes share a machine, or without the operating system's permission.
    pub realtime_workers: bool,
    /// How long the cores of a virtual machine keep from halting after a worker has computed. It has no
    /// effect if all nodes share a machine, or without write access to `/dev/cpu_dma_latency`.
    pub idle_poll_time: Duration,
    /// The bytes of sent batches that a worker retains in memory. The rest goes to disk.
    pub max_resident_batch_bytes: u64,
    /// Has no effect. It is accepted because a configuration of an earlier release may set it.
    pub min_discarded_batch_bytes: u64,
    /// The bytes that a worker may have to hold of one sender's batches that it cannot process yet.
    pub batch_window_bytes: u64,
    /// Has no effect, like `min_discarded_batch_bytes`.
    pub min_large_batch_bytes: u64,
    /// The most disk space that workers may use as [memory](crate::memory::Overflow).
    pub max_overflow_bytes: u64,
    /// The most that the rebuild of one old epoch may add to the node's resident memory. Three
    /// quarters of the memory left before input is refused is a limit too, and the only one if this
    /// is 0.
    pub max_rebuild_bytes: u64,
    /// The rate at which the node reads the log for rebuilds and candidates, and at which a rebuild's
    /// worker sends. If it is 0, a node of a cluster of several machines derives it from its cores
    /// at its start, and otherwise there is no limit.
    pub rebuild_bytes_per_second: u64,
    /// The rate at which the node sends logs and checkpoints to new replicas and copies, and at which it
    /// receives them. If it is 0, the node derives it from its cores at its start.
    pub copy_bytes_per_second: u64,
    /// Has no effect. It is accepted because a configuration of an earlier release may set it.
    pub min_mirrored_bytes: u64,
    /// The time after which a deployment is aborted if its workers have not reduced their lag.
    pub catch_up_timeout: Duration,
    /// The time from the pruning of a deleted account to the start of its erasure, and between two attempts.
    pub erasure_interval: Duration,
    /// The pause between background verifications of the stored checkpoints.
    pub checkpoint_scrub_interval: Duration,
    /// Whether a node without credentials may listen on an address other than loopback.
    ///
    /// It saves the CPU time of TLS. It is off because anyone who reaches the peer port can then
    /// read and change all data; turn it on only for measurements on an isolated network. See
    /// `journal/transport.md`.
    pub allow_plaintext_peers: bool,
    /// Whether the process starts [activated](crate::Activation), as those of tests do.
    #[serde(skip)]
    pub is_activated: bool,
    /// The initial value of [`Activation::is_standalone`](crate::Activation::is_standalone).
    #[serde(skip)]
    pub is_standalone: bool,
}

impl Settings {
    /// Returns the election timeout of a Raft group that has had no election for a few seconds.
    ///
    /// It applies once epoch 0 is complete, because the initial load saturates the nodes.
    pub fn get_stable_election_timeout(&self) -> Duration {
        self.failure_timeout * 2 / 5
    }
}

impl Settings {
    /// Returns the build of the running executable, if that contains a user's job.
    pub fn get_job_build(&self) -> Option<&str> {
        self.proposal.as_ref()?.job_build.as_deref()
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            proposal: None,
            descriptor: None,
            epoch_interval: Duration::from_millis(100),
            checkpoint_interval: Duration::from_secs(3),
            max_epochs_in_flight: 16,
            max_rounds_per_epoch: 1_000_000,
            stop_on_job_failure: false,
            job_crashes: Vec::new(),
            last_job_crash: None,
            heartbeat_interval: Duration::from_millis(200),
            failure_timeout: Duration::from_millis(1000),
            max_pending_bytes: 64 << 20,
            max_pending_time: Duration::from_secs(3),
            min_free_disk_bytes: 256 << 20,
            archive_url: String::new(),
            archive_object_bytes: 8 << 20,
            memory_limit_bytes: 0,
            reserve_failover_memory: true,
            move_stragglers: true,
            max_repair_delay: Duration::from_secs(30),
            shared_tick: true,
            max_pipelined_peers: 2,
            realtime_workers: true,
            idle_poll_time: Duration::from_millis(500),
            max_resident_batch_bytes: 64 << 20,
            min_discarded_batch_bytes: 64 << 20,
            batch_window_bytes: 4 << 20,
            min_large_batch_bytes: 64 << 10,
            max_overflow_bytes: 1 << 40,
            max_rebuild_bytes: 0,
            rebuild_bytes_per_second: 0,
            copy_bytes_per_second: 0,
            min_mirrored_bytes: 768 << 20,
            catch_up_timeout: Duration::from_secs(600),
            erasure_interval: Duration::from_secs(24 * 3600),
            checkpoint_scrub_interval: Duration::from_secs(600),
            allow_plaintext_peers: false,
            is_activated: true,
            is_standalone: false,
        }
    }
}
