//! The conditions under which a graph runs on worker groups without a deadlock, and with the results
//! that it has on one group.

use std::collections::BTreeSet;
use std::rc::Rc;

use super::{Link, Schedule, Vertex};
use crate::WorkerLayout;
use crate::progress::{Edge, Location, Reachability};

/// Why a job cannot run, either on any layout or on the given one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct GraphError(pub(crate) String);

/// A link as the job declared it, whether or not the layout separates its ends.
pub(crate) struct DeclaredLink {
    pub(super) source_region: Rc<str>,
    /// Equal to `receiver_location` if one group runs both ends.
    pub(super) sender_location: Location,
    pub(super) receiver_location: Location,
    /// See [`Link::order`].
    pub(super) order: usize,
}

/// One worker's finished graph.
pub(crate) struct Validator<'a> {
    pub(crate) vertices: &'a [Vertex],
    pub(crate) edges: &'a [Edge],
    pub(crate) paths: &'a Reachability,
}

impl Validator<'_> {
    /// Checks that no link can need the records of a link that is received after it.
    ///
    /// The first unfinished link of the oldest epoch can then always advance, so groups cannot
    /// deadlock. The outcome is the same in every layout.
    pub(crate) fn check_link_order(&self, links: &[DeclaredLink]) -> Result<(), GraphError> {
        let get_region = |location: Location| &*self.vertices[location].scope.region_name;
        let describe_link = |index: usize| {
            let source = &links[index].source_region;
            let target = get_region(links[index].receiver_location);
            format!("link {index} (from {source} to {target})")
        };
        for (index, link) in links.iter().enumerate() {
            let region = &*link.source_region;
            if region != WorkerLayout::BASE_NAME
                && !(links[..index].iter()).any(|it| get_region(it.receiver_location) == region)
            {
                return Err(GraphError(format!(
                    "{} leaves a region that no earlier link enters",
                    describe_link(index)
                )));
            }
            // `Reachability` has rejected a cycle through a single vertex.
            let is_exempt = self.vertices[link.sender_location].scope.is_in_bounded_loop
                || link.sender_location == link.receiver_location;
            let is_later_upstream = |other: &DeclaredLink| {
                (other.order > link.order || other.order == link.order && !is_exempt)
                    && (self.paths).reaches_location(other.receiver_location, link.sender_location)
            };
            if let Some(upstream_index) = links.iter().position(is_later_upstream) {
                return Err(GraphError(format!(
                    "{} depends on {}; build links in the order in which records cross them, and \
                     use a BoundedLoop for a cycle",
                    describe_link(index),
                    describe_link(upstream_index)
                )));
            }
        }
        Ok(())
    }

    /// Checks that `worker`, whose links are `links`, can run in its group of `layout`.
    pub(crate) fn check_group(
        &self,
        layout: &WorkerLayout,
        worker: usize,
        links: &[Link],
    ) -> Result<(), GraphError> {
        let group = layout.find_group(worker);
        let region = &layout.regions()[group.region_index];
        let is_local =
            |&location: &Location| self.vertices[location].scope.region_index == group.region_index;
        let reason = match links.iter().find(|it| is_local(&it.receiver_location)) {
            _ if group.is_base() => None,
            None => Some("workers, because no link enters it".to_owned()),
            // The first link starts each epoch.
            Some(link) if link.senders.is_empty() => Some(
                "more than one worker per group, because its first link has Route::first".into(),
            ),
            _ if region.group_count == 1 => None,
            _ => (0..self.vertices.len())
                .filter(is_local)
                .find_map(|location| self.find_dependence_on_group_count(location))
                .map(|cause| format!("more than one group, because {cause}")),
        };
        reason.map_or(Ok(()), |reason| {
            Err(GraphError(format!(
                "region {} cannot have {reason}",
                region.name
            )))
        })
    }

    /// Describes why the vertex at `location` gives other results if several groups run it.
    ///
    /// Each group has all records that enter the region, but only a part of a bounded loop's output.
    fn find_dependence_on_group_count(&self, location: Location) -> Option<String> {
        let vertex = &self.vertices[location];
        let is_sender = |it: &Vertex| {
            matches!(it.schedule, Schedule::LinkSender(_)) && !it.scope.is_in_bounded_loop
        };
        let mut successors = self.list_successors_until_loop(location);
        if !vertex.scope.is_in_bounded_loop {
            return (vertex.runs_every_epoch && successors.any(is_sender))
                .then(|| "each would send the records that bypass its bounded loops".to_owned());
        }
        if vertex.runs_every_epoch || vertex.schedule == Schedule::Serial {
            return Some(format!(
                "operator {} runs serially or in every epoch inside a bounded loop",
                vertex.name
            ));
        }
        let needs_all_records = |it: &&Vertex| {
            it.scope.is_in_bounded_loop || it.schedule != Schedule::Stateless && !is_sender(it)
        };
        let consumer = successors.find(needs_all_records)?;
        Some(format!(
            "operator {} would get only a part of a bounded loop's output; link that to another region first",
            consumer.name
        ))
    }

    /// Iterates over the vertices outside bounded loops that `source` reaches without passing
    /// through one, and over the vertices at which those enter a bounded loop.
    fn list_successors_until_loop(&self, source: Location) -> impl Iterator<Item = &Vertex> {
        let is_in_loop = |location: Location| self.vertices[location].scope.is_in_bounded_loop;
        let (mut reached, mut worklist) = (BTreeSet::new(), vec![source]);
        while let Some(location) = worklist.pop() {
            for edge in self.edges.iter().filter(|edge| edge.source == location) {
                let is_internal = is_in_loop(location) && edge.summary.stays_in_loop();
                if !is_internal && reached.insert(edge.target) && !is_in_loop(edge.target) {
                    worklist.push(edge.target);
                }
            }
        }
        reached.into_iter().map(|location| &self.vertices[location])
    }
}
