//! The thresholds that decide how the work is divided. Results are exact for any values.

/// The thresholds of the communities dataflow. They must not change during a cluster's life,
/// because they determine its batches and its checkpointed state.
#[derive(Clone, Copy, Debug)]
pub struct Parameters {
    /// The number of stages, after its first, by which a core grows. Each costs one round.
    pub core_depth: u32,
    /// The least score (mainly the number of followers) that is certain to make an account a
    /// candidate for root, as a power of 4. Lower scores are sampled, so that few are stored.
    pub unsampled_score_class: u32,
    /// The class in which all higher scores count, so that no account can replace a root of that
    /// class, which would rebuild its core. A small graph has a lower one.
    pub max_score_class: u32,
    /// The expected number of messages per unit of support that an account may spend on moving to
    /// an earlier stage.
    pub promotion_factor: u64,
    /// The least sum of degrees outside the earlier cores for which another core is grown.
    pub min_core_volume: u64,
    /// Another core is grown only for at least `1 / core_volume_divisor` of all degrees.
    pub core_volume_divisor: u64,
    /// Another core is also grown if the degrees outside the earlier cores exceed `hub_degree` by
    /// `hub_degree` in all. One worker would hold about half of a hub's edges at each level of the
    /// contraction.
    pub hub_degree: u64,
    /// The number of accounts at which a node of the contraction is large. Moving a smaller node
    /// relabels its accounts, and every worker stores a row per large one. It must exceed 1.
    pub min_cluster_size: u32,
    /// One worker runs the levels of the contraction above the first with a lower sum of degrees.
    pub max_gathered_volume: u64,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            core_depth: 6,
            unsampled_score_class: 4,
            max_score_class: 8,
            promotion_factor: 4,
            min_core_volume: 1 << 14,
            core_volume_divisor: 64,
            hub_degree: 1 << 15,
            min_cluster_size: 1024,
            max_gathered_volume: 1 << 16,
        }
    }
}

/// Returns whether `value` has reached `threshold`, or half of it if `was_reached`.
pub(super) fn reaches_with_hysteresis(value: u64, threshold: u64, was_reached: bool) -> bool {
    value
        >= if was_reached {
            threshold.div_ceil(2)
        } else {
            threshold
        }
}
