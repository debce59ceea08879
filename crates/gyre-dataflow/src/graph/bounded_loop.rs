//! Loops with a fixed number of iterations, which may span worker groups.

use std::cell::OnceCell;
use std::ops::Range;
use std::rc::Rc;

use super::{Message, OperatorBuilder, Output, Route, Schedule, Scope, Stream};
use crate::progress::{Edge, Location, LoopLimit, PathSummary};
use crate::{Context, Iteration};

/// The iterations at which a vertex runs without input, once the vertex `trigger` has run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Repetition {
    pub(crate) trigger: Location,
    first: u32,
    stride: u32,
    end: u32,
}

impl Repetition {
    pub(crate) fn get_first_iteration(&self) -> Option<Iteration> {
        Iteration::from_counters(&[self.first.into()]).filter(|_| self.first < self.end)
    }

    pub(crate) fn count_iterations_after(&self, iteration: Iteration) -> u32 {
        u64::from(self.end).saturating_sub(iteration.counter() + 1) as u32 / self.stride
    }

    pub(crate) fn get_next_iteration(&self, iteration: Iteration) -> Option<Iteration> {
        let counter = iteration.counter() + u64::from(self.stride);
        (counter < u64::from(self.end)).then(|| iteration.with_counter(counter))
    }
}

/// A loop that needs no termination detection, because its number of iterations is fixed.
///
/// If its region has G groups, iteration i runs on group i mod G. Each group then needs only the
/// state of its own iterations, and an iteration costs one network hop.
///
/// ```
/// use gyre_dataflow::testing::{TestCluster, job_from_fn};
/// use gyre_dataflow::{Grid, InputBatch, Route, WorkerLayout, codec};
///
/// // Doubles every input byte five times, and adds up the values of all iterations.
/// let job = job_from_fn(|dataflow| {
///     let numbers = dataflow.input().flat_map(|batch| batch.payload.into_iter().map(u64::from));
///     let region = dataflow.new_region("doubling");
///     let partitioner = region.partitioner();
///     let create_route = || Route::to(move |&number| partitioner.worker_for(number));
///
///     let doubling = region.new_bounded_loop("doubling", 5, &numbers);
///     let initial = doubling.enter(&numbers.link_to(&region, create_route()));
///     let (feedback, previous) = doubling.feedback();
///     let doubled = initial.concat(&previous).map(|number| 2 * number);
///     feedback.connect(&doubled, create_route());
///
///     let values = doubled.leave().link_to(&dataflow.root(), Route::to(|_| 0));
///     let sum = values.gather(|sum, value| *sum += value);
///     dataflow.output(&sum.map(|sum| codec::encode(&sum)));
/// });
///
/// // The result is the same on the base group alone, and with three more groups of two workers.
/// let base = WorkerLayout::from(Grid::new(&[2]));
/// for layout in [base.clone(), base.with_region("doubling", 3, 2)] {
///     let mut cluster = TestCluster::new(job.clone(), layout, 7);
///     cluster.push_epoch(vec![vec![InputBatch::new(0, 2, vec![1, 10])]]);
///     cluster.run_until_complete();
///     assert_eq!(codec::decode::<u64>(&cluster.outputs()[0]), Ok(11 * (2 + 4 + 8 + 16 + 32)));
/// }
/// ```
#[derive(Clone)]
pub struct BoundedLoop {
    scope: Scope,
    /// The iterations of this worker's group.
    repetition: Repetition,
    iteration_count: u32,
    is_pipelined: bool,
    /// Has a record on every worker in each epoch in which the loop runs.
    trigger: Stream<bool>,
    /// The order that all feedback links of the loop share.
    link_order: Rc<OnceCell<usize>>,
}

impl Scope {
    /// Creates a loop in this region that runs the iterations `0..iteration_count` in each epoch in
    /// which any worker has a record of `trigger`. A record that enters it in another epoch fails the job.
    ///
    /// # Panics
    ///
    /// Panics if this scope or `trigger` is inside a loop.
    pub fn new_bounded_loop<T: Clone + 'static>(
        &self,
        name: &str,
        iteration_count: u32,
        trigger: &Stream<T>,
    ) -> BoundedLoop {
        let iterations = self.group_index() as u32..iteration_count;
        self.create_bounded_loop(name, iteration_count, iterations, false, trigger)
    }

    /// Like [`Self::new_bounded_loop`], but each group runs consecutive iterations, and then passes the
    /// epoch to the next group. Only that step leaves a group, and the groups work on different epochs.
    ///
    /// The last iteration is that of the last of `costs`. Each group gets about an equal part of their sum.
    pub fn new_pipelined_loop<T: Clone + 'static>(
        &self,
        name: &str,
        costs: &[u64],
        trigger: &Stream<T>,
    ) -> BoundedLoop {
        let iterations =
            divide_iterations(costs, self.group_count()).swap_remove(self.group_index());
        self.create_bounded_loop(name, costs.len() as u32, iterations, true, trigger)
    }

    fn create_bounded_loop<T: Clone + 'static>(
        &self,
        name: &str,
        iteration_count: u32,
        iterations: Range<u32>,
        is_pipelined: bool,
        trigger: &Stream<T>,
    ) -> BoundedLoop {
        let trigger = (trigger.map_batch(|_| vec![true]).all_reduce(|_, _| {}))
            .link_to(self, Route::nested_broadcast());
        let mut builder = self.new_operator("start loop");
        let input = builder.new_input(&trigger);
        let repetition = Repetition {
            trigger: builder.location(),
            first: iterations.start,
            stride: if is_pipelined {
                1
            } else {
                self.group_count() as u32
            },
            end: iterations.end,
        };
        builder.build_built_in(Schedule::Complete, move |context: &mut Context| {
            drop(input.take(context))
        });
        let scope = self.new_child(name, true);
        BoundedLoop {
            trigger: trigger.enter(&scope),
            scope,
            repetition,
            iteration_count,
            is_pipelined,
            link_order: Rc::default(),
        }
    }
}

/// Returns the iterations of each of `group_count` groups. Only groups beyond the length of `costs` have none.
fn divide_iterations(costs: &[u64], group_count: usize) -> Vec<Range<u32>> {
    let (mut end, mut remaining_cost) =
        (0, costs.iter().map(|&cost| u128::from(cost)).sum::<u128>());
    let take_iterations = |later_count: usize| {
        let (start, mut cost) = (end, 0);
        // The group takes an iteration if half of that still fits in its part of the remaining cost.
        while let Some(next_cost) = costs.get(end).map(|&cost| u128::from(cost))
            && (end == start
                || end + later_count < costs.len()
                    && (2 * cost + next_cost) * (later_count as u128 + 1) <= 2 * remaining_cost)
        {
            (end, cost) = (end + 1, cost + next_cost);
        }
        remaining_cost -= cost;
        start as u32..end as u32
    };
    (0..group_count).rev().map(take_iterations).collect()
}

impl BoundedLoop {
    /// Returns the iterations that this worker's group runs.
    pub fn iterations(&self) -> impl Iterator<Item = u32> + use<> {
        (self.repetition.first..self.repetition.end).step_by(self.repetition.stride as usize)
    }

    /// Returns the number of groups that share the iterations.
    pub fn get_group_count(&self) -> u32 {
        self.scope.group_count() as u32
    }

    /// Brings the records of `stream` into the loop, at iteration 0. On every group, its
    /// consumers run only after its producers have finished the epoch.
    pub fn enter<T: Clone + 'static>(&self, stream: &Stream<T>) -> Stream<T> {
        let (is_first_group, name) = (
            self.iterations().next() == Some(0),
            self.scope.path.name.clone(),
        );
        let mut builder = self.scope.new_operator("enter loop");
        let (trigger, input) = (
            builder.new_input(&self.trigger),
            builder.new_input(&stream.enter(&self.scope)),
        );
        let (output, stream) = builder.new_output();
        builder.build_built_in(Schedule::Complete, move |context: &mut Context| {
            assert!(
                !trigger.take(context).is_empty(),
                "a record enters loop {name:?} in an epoch without a record of its trigger"
            );
            let records = input.take(context);
            if is_first_group {
                output.send_all(records);
            }
        });
        stream
    }

    /// Starts an operator that runs on every worker at each of [`Self::iterations`].
    pub fn new_operator(&self, name: &str) -> OperatorBuilder {
        self.new_repeated_operator(name, self.repetition)
    }

    fn new_repeated_operator(&self, name: &str, repetition: Repetition) -> OperatorBuilder {
        let mut builder = self.scope.new_operator(name);
        builder.repeat(repetition);
        self.scope.graph().edges.push(Edge {
            source: repetition.trigger,
            target: builder.location(),
            summary: PathSummary::between(0, 1)
                .followed_by(&PathSummary::advance(1, repetition.first.into())),
            is_remote: false,
        });
        builder
    }

    /// Returns a handle, and the stream of the records connected to it, one iteration later.
    pub fn feedback<T: Message>(&self) -> (BoundedFeedback<T>, Stream<T>) {
        let mut builder = self.scope.new_operator("feedback");
        let (output, stream) = builder.new_output();
        let feedback = BoundedFeedback {
            owner: self.clone(),
            builder,
            output,
        };
        (feedback, stream)
    }

    fn get_link_order(&self) -> usize {
        *(self.link_order).get_or_init(|| self.scope.graph().declared_links.len())
    }

    /// Returns the records of `stream` before the last iteration of this group, and those at it.
    fn split_at_last_iteration<T: Message>(&self, stream: &Stream<T>) -> [Stream<T>; 2] {
        let end = self.repetition.end;
        [false, true].map(|is_last| {
            let mut builder = self.scope.new_operator("select iterations");
            let input = builder.new_input(stream);
            let (output, selected) = builder.new_output();
            if !is_last {
                self.scope.graph().loop_limits.push(LoopLimit {
                    location: builder.location(),
                    last_counter: end.saturating_sub(1),
                });
            }
            builder.build_stateless(move |context: &mut Context| {
                let records = input.take(context);
                if is_last == (context.iteration().counter() + 1 == u64::from(end)) {
                    output.send_all(records);
                }
            });
            selected
        })
    }

    /// Returns `stream` at the next iteration, on the group that runs it.
    fn link_to_next_group<T: Message>(&self, stream: &Stream<T>, route: Route<T>) -> Stream<T> {
        let Repetition {
            first, stride, end, ..
        } = self.repetition;
        let (mut sending, mut receiving) = (self.repetition, self.repetition);
        sending.end = end.min(self.iteration_count.saturating_sub(1));
        if first == 0 {
            receiving.first = stride;
        }
        if self.is_pipelined {
            (sending.first, receiving.end) = (end.saturating_sub(1), end.min(first + 1));
        }
        let (group_index, group_count) = (self.scope.group_index(), self.scope.group_count());
        let find_group = |offset| {
            let key = (
                self.scope.path.region_index,
                (group_index + offset) % group_count,
            );
            let groups = self.scope.shared.layout.groups();
            Vec::from_iter(groups.filter(|it| (it.region_index, it.group_index) == key))
        };
        stream.add_link(
            [sending, receiving].map(|it| self.new_repeated_operator("link", it)),
            [group_count - 1, 1].map(find_group),
            self.get_link_order(),
            route,
        )
    }
}

/// The open end of a [`BoundedLoop`]'s feedback edge.
#[must_use = "a feedback edge must be connected"]
pub struct BoundedFeedback<T> {
    owner: BoundedLoop,
    builder: OperatorBuilder,
    output: Output<T>,
}

impl<T: Message> BoundedFeedback<T> {
    /// Sends the records of `stream` along `route` to the next iteration. Those of the last
    /// iteration are dropped.
    pub fn connect(self, stream: &Stream<T>, route: Route<T>) {
        let Self {
            owner,
            mut builder,
            output,
        } = self;
        let (scope, end) = (&owner.scope, owner.iteration_count);
        let mut limiter = scope.new_operator("limit iterations");
        let input = limiter.new_input(stream);
        let (limited_output, limited) = limiter.new_output();
        scope.graph().loop_limits.push(LoopLimit {
            location: limiter.location(),
            last_counter: end.saturating_sub(1),
        });
        limiter.build_stateless(move |context: &mut Context| {
            let records = input.take(context);
            if context.iteration().counter() + 1 < u64::from(end) {
                limited_output.send_all(records);
            }
        });
        let delay_within_group = |stream: &Stream<T>, route| {
            (stream.route_within_group(scope, owner.get_link_order(), route))
                .summarize(scope.clone(), PathSummary::advance(1, 1))
        };
        let delayed = if scope.group_count() == 1 {
            delay_within_group(&limited, route)
        } else if owner.is_pipelined {
            let [staying, leaving] = owner.split_at_last_iteration(&limited);
            let [staying_route, leaving_route] = route.duplicate();
            delay_within_group(&staying, staying_route)
                .concat(&owner.link_to_next_group(&leaving, leaving_route))
        } else {
            owner.link_to_next_group(&limited, route)
        };
        let input = builder.new_input(&delayed);
        builder.build_stateless(move |context: &mut Context| output.send_all(input.take(context)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_get_consecutive_iterations_of_about_equal_cost() {
        assert_eq!(
            divide_iterations(&[5, 4, 3, 2, 2, 1, 1], 3),
            [0..1, 1..3, 3..7]
        );
        assert_eq!(divide_iterations(&[0, 0, 0, 9], 3), [0..2, 2..3, 3..4]);
        assert_eq!(divide_iterations(&[9, 0, 0], 2), [0..1, 1..3]);
        assert_eq!(divide_iterations(&[1, 1], 3), [0..1, 1..2, 2..2]);
    }
}
