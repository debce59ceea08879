//! The levels of memory usage at which a node protects itself.

use serde::{Deserialize, Serialize};

/// The percentage of the limit at which a node's workers pause, unless they can overflow.
const PAUSE_PERCENT: u64 = 93;

/// A node's resident memory and its limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryUsage {
    /// The resident memory of the process, and `overflow_bytes`.
    pub resident_bytes: u64,
    /// The live allocations that are [on the disk](crate::memory::Overflow).
    pub overflow_bytes: u64,
    /// The bytes by which `overflow_bytes` may grow.
    pub spare_overflow_bytes: u64,
    /// The increase during the last second or so, as far as it is likely to continue.
    pub growth_bytes: u64,
    /// The part of `resident_bytes` and `growth_bytes` that is too recent to be a reason for a refusal.
    pub transient_bytes: u64,
    /// The allocations inside which workers wait, because they would exceed the limit.
    pub awaited_bytes: u64,
    /// The memory that the node may use.
    pub limit_bytes: u64,
    /// What `limit_bytes` can rise to if the other nodes on the host do not grow.
    pub max_limit_bytes: u64,
}

impl MemoryUsage {
    /// Returns whether the disk has space for what workers usually allocate between two measurements.
    pub fn can_overflow(self) -> bool {
        self.spare_overflow_bytes > self.limit_bytes / 64
    }

    /// Returns the usage of the memory alone.
    pub fn without_overflow(self) -> Self {
        Self {
            resident_bytes: self.resident_bytes - self.overflow_bytes,
            overflow_bytes: 0,
            ..self
        }
    }

    /// Returns the bytes that the node's workers can still allocate in memory and in the overflow.
    pub fn count_spare_bytes(self) -> u64 {
        let resident_bytes = self.without_overflow().resident_bytes;
        (self.max_planned_bytes().saturating_sub(resident_bytes))
            .saturating_add(self.spare_overflow_bytes)
    }

    /// Returns the usage at which input stops. The rest is for epochs in flight and for queries.
    pub fn threshold_bytes(self) -> u64 {
        self.limit_bytes / 5 * 4
    }

    /// Returns the usage that pending input may lead to. The rest is for a table that doubles.
    pub fn max_planned_bytes(self) -> u64 {
        self.limit_bytes / 100 * 85
    }

    /// Returns whether a worker must pause until it can spill `unspilled_bytes` of retained batches.
    /// Spilling less than 1/64 of the limit would not end a shortage.
    pub fn is_filled_by_batches(self, unspilled_bytes: u64) -> bool {
        unspilled_bytes > self.limit_bytes / 64
            && self.resident_bytes + self.awaited_bytes >= self.max_planned_bytes()
    }

    /// Returns whether the node's workers must pause.
    pub fn is_at_pause_level(self) -> bool {
        self.resident_bytes >= self.limit_bytes / 100 * PAUSE_PERCENT
    }

    /// Returns whether a second deployment must leave the node, because it would soon stop the input.
    pub fn is_too_full_to_share(self) -> bool {
        self.resident_bytes + self.awaited_bytes >= self.threshold_bytes() / 10 * 9
    }

    /// Returns the most resident memory at which the node keeps rebuilds, just short of refusing input.
    pub fn max_rebuild_resident_bytes(self) -> u64 {
        self.threshold_bytes() / 20 * 19
    }

    /// Returns the bytes by which a new rebuild may raise `usage`, given the setting `max_rebuild_bytes`.
    /// A quarter of the spare memory is left for what a worker allocates between two measurements.
    pub fn compute_rebuild_budget(usage: Option<Self>, max_rebuild_bytes: u64) -> u64 {
        let spare_bytes = usage.map_or(u64::MAX, |usage| {
            (usage.max_rebuild_resident_bytes()).saturating_sub(usage.resident_bytes)
        });
        match max_rebuild_bytes {
            0 => spare_bytes / 4 * 3,
            max_bytes => max_bytes.min(spare_bytes / 4 * 3),
        }
    }

    /// Returns whether some worker of the node is paused, blocked or slowed for lack of memory.
    pub fn is_exhausted(self) -> bool {
        self.awaited_bytes > 0 || self.is_at_pause_level()
    }

    /// Returns whether the node could grow to `resident_bytes` without pausing its workers.
    pub fn can_grow_to(self, resident_bytes: u64) -> bool {
        resident_bytes < self.get_max_running_bytes()
    }

    /// Returns the usage at which the workers pause, if the other nodes on the host do not grow.
    pub fn get_max_running_bytes(self) -> u64 {
        self.max_limit_bytes / 100 * PAUSE_PERCENT
    }

    /// Returns the usage at which input stops, if the other nodes on the host do not grow.
    pub fn get_max_threshold_bytes(self) -> u64 {
        let limit_bytes = self.max_limit_bytes;
        Self {
            limit_bytes,
            ..self
        }
        .threshold_bytes()
    }

    /// Returns the lasting usage by the time that a refusal would take effect.
    pub fn projected_bytes(self) -> u64 {
        (self.resident_bytes + self.growth_bytes + self.awaited_bytes)
            .saturating_sub(self.transient_bytes)
    }

    /// Returns the projected usage in twentieths of the limit.
    pub fn level(self) -> u64 {
        self.projected_bytes() * 20 / self.limit_bytes.max(1)
    }
}
