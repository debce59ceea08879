//! Chooses which end of a broken link is marked down, when both ends reach the leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gyre_protocol::{Instant, NodeId, Zone};

use super::liveness::EXTENDED_TIMEOUT_FACTOR;
use crate::controller::draft::Draft;

/// For this long, a link that was broken counts against both of its ends in a tie.
const LINK_HISTORY_WINDOW: Duration = Duration::from_secs(10);

/// Two nodes, the smaller id first.
type Link = [NodeId; 2];

/// The broken links between running nodes.
pub struct BrokenLinks {
    /// The leader of the previous term, until [`LINK_HISTORY_WINDOW`] into this one.
    previous_leader: Option<NodeId>,
    broken_since: BTreeMap<Link, Instant>,
    /// When each link was last broken, within [`LINK_HISTORY_WINDOW`].
    last_broken_at: BTreeMap<Link, Instant>,
}

impl BrokenLinks {
    pub fn new(previous_leader: Option<NodeId>) -> Self {
        Self {
            previous_leader,
            broken_since: BTreeMap::new(),
            last_broken_at: BTreeMap::new(),
        }
    }

    /// Returns whether the leader has recently had a broken link to a node that answers it now.
    pub fn is_leader_lossy(&self, draft: &Draft) -> bool {
        let (now, leader) = (draft.state.now, draft.state.leader);
        let is_responsive =
            |node| draft.view.is_live(node) && !draft.state.monitor.is_unreachable(now, node);
        self.last_broken_at.keys().any(|&[left, right]| {
            (left == leader && is_responsive(right)) || (right == leader && is_responsive(left))
        })
    }

    /// Records the reported `links` whose ends have both reported within about `timeout`.
    pub fn update_links(&mut self, draft: &Draft, links: &[(NodeId, NodeId)], timeout: Duration) {
        let now = draft.state.now;
        let is_running = |node| {
            draft.view.is_live(node) && draft.observations.get_silence(now, node) < timeout * 3 / 2
        };
        self.broken_since = (links.iter())
            .filter(|&&(source, target)| is_running(source) && is_running(target))
            .map(|&(source, target)| [source.min(target), source.max(target)])
            .map(|link| (link, self.broken_since.get(&link).copied().unwrap_or(now)))
            .collect();
        (self.last_broken_at).retain(|_, time| now - *time < LINK_HISTORY_WINDOW);
        (self.last_broken_at).extend(self.broken_since.keys().map(|&link| (link, now)));
        if now - draft.observations.term_started_at >= LINK_HISTORY_WINDOW {
            self.previous_leader = None;
        }
    }

    /// Iterates over the links that have been broken for too long, which is sooner if a worker stalls.
    fn iterate_lasting_links(
        &self,
        draft: &Draft,
        timeout: Duration,
    ) -> impl Iterator<Item = Link> {
        let nodes = BTreeSet::from_iter(self.broken_since.keys().flatten());
        let is_stalled = (nodes.into_iter().filter_map(|&node| draft.get_report(node)))
            .flat_map(|report| &report.instances)
            .any(|instance| instance.wait.is_some());
        let delay = match is_stalled {
            true => timeout * 3 / 2,
            false => timeout * EXTENDED_TIMEOUT_FACTOR,
        };
        let now = draft.state.now;
        (self.broken_since.iter())
            .filter_map(move |(&link, &since)| (now - since >= delay).then_some(link))
    }

    /// Returns the end of a lasting link that most probably is the faulty one.
    pub fn find_faulty_node(&self, draft: &Draft, timeout: Duration) -> Option<NodeId> {
        let link_counts = count_links_by_node(&self.broken_since);
        // A node that loses packets breaks one link after another, and its peers only that one.
        let recent_link_counts = count_links_by_node(&self.last_broken_at);
        let candidates = self.iterate_lasting_links(draft, timeout).flatten();
        candidates.max_by_key(|&node| {
            (
                link_counts[&node],
                recent_link_counts[&node],
                // Its links probably ended its term, and their history was lost with its controller.
                Some(node) == self.previous_leader,
                node != draft.state.leader,
                // A copy that gets no input over the link lags, and its node may be slow already.
                !runs_last_copy(draft, node),
                !draft.view.is_up(node),
                node,
            )
        })
    }

    /// Returns all ends in one zone, if the links show a lasting cut between two zones that the
    /// leader is not in. Evicting them one by one could alternate between the zones.
    pub fn find_cut_off_nodes(&self, draft: &Draft, timeout: Duration) -> Option<BTreeSet<NodeId>> {
        let get_zones = |link: Link| BTreeSet::from(link.map(|node| draft.zones.get_zone(node)));
        let zones = get_zones(self.iterate_lasting_links(draft, timeout).next()?);
        if zones.len() < 2
            || zones.contains(&draft.zones.get_zone(draft.state.leader))
            || (self.broken_since.keys()).any(|&link| get_zones(link) != zones)
        {
            return None;
        }
        let link_counts = count_links_by_node(&self.broken_since);
        let list_ends = |zone| {
            let nodes = link_counts.keys().copied();
            BTreeSet::from_iter(nodes.filter(|&node| draft.zones.get_zone(node) == zone))
        };
        let (evicted_count, zone) = (zones.iter())
            .map(|&zone| (count_evicted_nodes(draft, zone), zone))
            .max()?;
        // Otherwise a single faulty node explains every link.
        let has_several_ends = zones.iter().all(|&zone| list_ends(zone).len() > 1);
        (has_several_ends || evicted_count > 1).then(|| list_ends(zone))
    }
}

/// Returns whether `node` runs the only healthy one of some worker's two copies.
fn runs_last_copy(draft: &Draft, node: NodeId) -> bool {
    draft.has_permanent_copies()
        && (draft.view.hosted_workers(node))
            .any(|worker| draft.is_healthy(node, worker) && !draft.has_healthy_twin(node, worker))
}

/// Returns the number of nodes in `zone` that still report, but are down for a broken link.
fn count_evicted_nodes(draft: &Draft, zone: Option<&Zone>) -> usize {
    (draft.observations.list_reports(draft.state.now))
        .filter(|report| !draft.view.is_live(report.node) && !report.unreachable_nodes.is_empty())
        .filter(|report| draft.zones.get_zone(report.node) == zone)
        .count()
}

fn count_links_by_node(links: &BTreeMap<Link, Instant>) -> BTreeMap<NodeId, usize> {
    let mut link_counts = BTreeMap::new();
    for &node in links.keys().flatten() {
        *link_counts.entry(node).or_default() += 1;
    }
    link_counts
}
