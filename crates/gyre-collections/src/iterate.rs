//! Loops: collections that are defined in terms of themselves.

use std::cell::Cell;
use std::marker::PhantomData;
use std::ops::Deref;

use gyre_dataflow::{Context, Feedback, Scope};

use crate::collection::Partitioning;
use crate::delayed_entry::delay_updates;
use crate::{Collection, Data, Diff, Nested, Root, Time};

/// A loop inside the scope `L`. Its collections have the scope `Nested<L>`.
///
/// [`Collection::iterate`] creates one with a single variable. Use [`Collection::new_loop`] for
/// mutual recursion, or to return a collection other than the variable. A loop that keeps the
/// *proposals* in its variable joins the output of `min` directly, which saves one index and one
/// exchange per iteration:
///
/// ```
/// # use gyre_collections::{Collection, Keyed, testing::evaluate_program};
/// // Labels each vertex that has an edge out with the least vertex that reaches it.
/// let program = |edges: Collection<(u32, u32)>| {
///     let scope = edges.new_loop("labels");
///     let proposals = scope.new_variable();
///     let own_labels = edges.map(|(source, _)| (source, source));
///     let labels = proposals.concat(&own_labels.enter(&scope)).min();
///     let edges = edges.arrange().enter(&scope);
///     proposals.set(&labels.join_map(&edges, |_, &label, &target| (target, label)));
///     labels.leave(&scope)
/// };
/// let results = evaluate_program(program, [vec![((1, 2), 1), ((2, 3), 1)], vec![((1, 2), -1)]]);
/// assert_eq!(results, [vec![(1, 1), (2, 1), (3, 1)], vec![(2, 2), (3, 2)]]);
/// ```
pub struct Loop<L = Root> {
    scope: Scope,
    /// The last iteration, if their number is limited. No record reaches a later one.
    last_counter: Option<u32>,
    has_egress: Cell<bool>,
    outer: PhantomData<L>,
}

impl<L: Time> Loop<L> {
    /// The loop's bit in [`Collection::unconsolidated_loops`].
    const MASK: u8 = 1 << L::DEPTH;

    /// Returns a collection that is empty at iteration 0, and is then what [`Variable::set`]
    /// received one iteration earlier.
    pub fn new_variable<T: Data>(&self) -> Variable<T, L> {
        let (feedback, updates) = self.scope.feedback();
        Variable {
            collection: Collection::from_parts(updates, Partitioning::Unknown, Self::MASK),
            feedback,
            last_counter: self.last_counter,
        }
    }

    /// Returns the runtime's scope, for a stream that is about to enter it.
    pub(crate) fn get_ingress_scope(&self) -> &Scope {
        // Input that depends on the loop's own result would make its first iteration wait for
        // its last.
        assert!(
            !self.has_egress.get(),
            "every call of enter must precede the loop's first call of leave",
        );
        &self.scope
    }
}

/// A collection of a [`Loop`] that is defined after its first use.
#[must_use = "a variable must be set"]
pub struct Variable<T, L = Root> {
    collection: Collection<T, Nested<L>>,
    feedback: Feedback<(T, Diff)>,
    last_counter: Option<u32>,
}

impl<T: Data, L: Time> Variable<T, L> {
    /// Makes `next` at each iteration the variable's content at the following one.
    pub fn set(self, next: &Collection<T, Nested<L>>) {
        let next = match self.last_counter {
            Some(last_counter) => next.drop_updates_from(last_counter),
            None => next.clone(),
        };
        if next.unconsolidated_loops & Loop::<L>::MASK == 0 {
            self.feedback.connect(&next.updates);
        } else {
            self.feedback.connect(&next.consolidate().updates);
        }
    }
}

impl<T, L> Deref for Variable<T, L> {
    type Target = Collection<T, Nested<L>>;

    fn deref(&self) -> &Self::Target {
        &self.collection
    }
}

impl<T: Data, L: Time> Collection<T, L> {
    /// Applies `body` to this collection, then to its result, and so on until nothing changes.
    ///
    /// Other collections [`enter`](Self::enter) the loop that `body` receives, and `body` may
    /// contain loops of its own. If there is no fixed point, the epoch never completes, and status
    /// reports show the loop's `name` and iteration.
    ///
    /// ```
    /// # use gyre_collections::{Collection, testing::evaluate_program};
    /// let program = |numbers: Collection<u32>| {
    ///     numbers.iterate("halve", |_, numbers| numbers.map(|n| if n % 2 == 0 { n / 2 } else { n }))
    /// };
    /// assert_eq!(evaluate_program(program, [vec![(40, 1), (96, 1)]]), [[3, 5]]);
    /// ```
    pub fn iterate(
        &self,
        name: &str,
        body: impl FnOnce(&Loop<L>, &Collection<T, Nested<L>>) -> Collection<T, Nested<L>>,
    ) -> Self {
        self.build_loop(name, body, None)
    }

    /// Like [`Self::iterate`], but applies `body` at most `iteration_count` times.
    ///
    /// ```
    /// # use gyre_collections::{Collection, testing::evaluate_program};
    /// let program = |numbers: Collection<u32>| {
    ///     numbers.iterate_times("double", 3, |_, numbers| numbers.map(|number| number * 2))
    /// };
    /// assert_eq!(evaluate_program(program, [vec![(5, 1)]]), [[40]]);
    /// ```
    pub fn iterate_times(
        &self,
        name: &str,
        iteration_count: u32,
        body: impl FnOnce(&Loop<L>, &Collection<T, Nested<L>>) -> Collection<T, Nested<L>>,
    ) -> Self {
        let Some(last_counter) = iteration_count.checked_sub(1) else {
            return self.clone();
        };
        self.build_loop(name, body, Some(last_counter))
    }

    /// Creates a [`Loop`] inside this collection's scope. Status reports identify it by `name`.
    ///
    /// # Panics
    ///
    /// Panics beyond [`MAX_LOOP_DEPTH`](gyre_dataflow::MAX_LOOP_DEPTH) nested loops.
    pub fn new_loop(&self, name: &str) -> Loop<L> {
        Loop {
            scope: self.updates.scope().new_loop(name),
            last_counter: None,
            has_egress: Cell::new(false),
            outer: PhantomData,
        }
    }

    /// Brings the collection into `scope`, where it is the same at every iteration.
    ///
    /// # Panics
    ///
    /// Panics if a collection has already left `scope`.
    pub fn enter(&self, scope: &Loop<L>) -> Collection<T, Nested<L>> {
        let updates = self.updates.enter(scope.get_ingress_scope());
        self.with_updates(updates, self.partitioning)
    }

    /// Like [`Self::enter`], but each record is present only from `select_iteration` of it on.
    ///
    /// Admitting the likely winners of a `min` first spares the loop from propagating the others.
    /// Iterations without work cost nothing, so the gaps can be wide.
    pub fn enter_at(
        &self,
        scope: &Loop<L>,
        select_iteration: impl Fn(&T) -> u32 + 'static,
    ) -> Collection<T, Nested<L>> {
        let entered = self.enter(scope).updates;
        let updates = delay_updates::<T, L>(&entered, scope.last_counter, select_iteration);
        self.with_updates(updates, self.partitioning)
    }

    /// Builds a loop whose variable is the difference from this collection.
    fn build_loop(
        &self,
        name: &str,
        body: impl FnOnce(&Loop<L>, &Collection<T, Nested<L>>) -> Collection<T, Nested<L>>,
        last_counter: Option<u32>,
    ) -> Self {
        let scope = Loop {
            last_counter,
            ..self.new_loop(name)
        };
        let initial = self.enter(&scope);
        let changes = scope.new_variable();
        let result = body(&scope, &initial.concat(&changes));
        changes.set(&result.concat(&initial.negate()));
        result.leave(&scope)
    }
}

impl<T: Data, L: Time> Collection<T, Nested<L>> {
    /// Passes only the updates of the iterations before `end_counter`.
    fn drop_updates_from(&self, end_counter: u32) -> Self {
        let mut builder = self.updates.scope().new_operator("limit");
        let input = builder.new_input(&self.updates);
        let (output, updates) = builder.new_output();
        builder.build_stateless(move |context: &mut Context| {
            let updates = input.take(context);
            if context.iteration().counter() < u64::from(end_counter) {
                output.send_all(updates);
            }
        });
        self.with_updates(updates, self.partitioning)
    }

    /// Returns the content at the fixed point of `scope`, the collection's own loop.
    ///
    /// Each iteration's updates leave at once, so a consumer can show provisional results.
    pub fn leave(&self, scope: &Loop<L>) -> Collection<T, L> {
        scope.has_egress.set(true);
        // A variable can carry unconsolidated updates of an outer loop's variable.
        let loops = match self.unconsolidated_loops & Loop::<L>::MASK {
            0 => self.unconsolidated_loops,
            _ => Loop::<L>::MASK - 1,
        };
        Collection::from_parts(self.updates.leave(), self.partitioning, loops)
    }
}
