//! Scopes: the root of the graph and the loops nested in it.

use std::rc::Rc;

use super::{OperatorBuilder, Output, SharedGraph, Stream};
use crate::progress::PathSummary;
use crate::{Context, MAX_LOOP_DEPTH, Partitioner, RegionLayout};

/// A scope's identity and position among the loops.
pub(crate) struct ScopePath {
    /// The name of the innermost loop; empty for the root.
    pub(crate) name: String,
    pub(crate) depth: u8,
    /// The index in the layout of the region whose groups run the scope.
    pub(crate) region_index: usize,
    /// The region that the job declared, even if the base group runs it.
    pub(crate) region_name: Rc<str>,
    /// Whether the outermost loop is a [`BoundedLoop`](super::BoundedLoop).
    pub(crate) is_in_bounded_loop: bool,
    parent: Option<Rc<ScopePath>>,
}

impl ScopePath {
    /// Returns whether the innermost loop is a [`BoundedLoop`](super::BoundedLoop).
    pub(crate) fn is_bounded_loop(&self) -> bool {
        self.is_in_bounded_loop && self.depth == 1
    }
}

/// The root of a dataflow, a region or a loop. All timestamps in a scope have the same loop counters.
#[derive(Clone)]
pub struct Scope {
    pub(super) shared: Rc<SharedGraph>,
    pub(super) path: Rc<ScopePath>,
}

impl Scope {
    pub(super) fn new_root(shared: Rc<SharedGraph>, region_name: &str) -> Self {
        let mut regions = shared.layout.regions().iter();
        let region_index = regions.position(|it| it.name == region_name).unwrap_or(0);
        Self {
            shared,
            path: Rc::new(ScopePath {
                name: String::new(),
                depth: 0,
                region_index,
                region_name: region_name.into(),
                is_in_bounded_loop: false,
                parent: None,
            }),
        }
    }

    /// Creates a loop inside this scope. Status reports identify it by `name`.
    ///
    /// # Panics
    ///
    /// Panics if the loop would be nested deeper than [`MAX_LOOP_DEPTH`].
    pub fn new_loop(&self, name: &str) -> Self {
        self.new_child(name, self.path.is_in_bounded_loop)
    }

    pub(super) fn new_child(&self, name: &str, is_in_bounded_loop: bool) -> Self {
        let depth = self.path.depth + 1;
        assert!(
            usize::from(depth) <= MAX_LOOP_DEPTH,
            "loop {name:?} has depth {depth}, which exceeds MAX_LOOP_DEPTH {MAX_LOOP_DEPTH}",
        );
        let path = ScopePath {
            name: name.to_owned(),
            depth,
            region_index: self.path.region_index,
            region_name: self.path.region_name.clone(),
            is_in_bounded_loop,
            parent: Some(self.path.clone()),
        };
        Self {
            shared: self.shared.clone(),
            path: Rc::new(path),
        }
    }

    /// Starts an operator in this scope.
    ///
    /// Checkpoints identify its state by `name`; a repeated name gets the suffix `#2`, `#3`, ...
    pub fn new_operator(&self, name: &str) -> OperatorBuilder {
        OperatorBuilder::new(self.clone(), name)
    }

    /// Returns a handle, and the stream of the records connected to it, one iteration later.
    ///
    /// # Panics
    ///
    /// Panics in the root scope, and directly in a bounded loop.
    pub fn feedback<T: Clone + 'static>(&self) -> (Feedback<T>, Stream<T>) {
        assert!(
            self.path.depth > 0,
            "feedback requires a loop; call new_loop first"
        );
        assert!(
            !self.path.is_bounded_loop(),
            "loop {:?} is bounded; call BoundedLoop::feedback",
            self.path.name
        );
        let mut builder = self.new_operator("feedback");
        let (output, stream) = builder.new_output();
        (Feedback { builder, output }, stream)
    }

    /// Returns the index within its group of the worker that is being built, or 0 if that worker
    /// does not run this scope.
    pub fn worker_index(&self) -> usize {
        let index = self.shared.worker_index - self.shared.group.first_worker;
        if self.is_local() { index } else { 0 }
    }

    /// Returns the assignment of keys to the workers of a group that [`Stream::exchange`] uses.
    pub fn partitioner(&self) -> Partitioner {
        Partitioner::new(self.shared.seed, self.get_region().grid.worker_count())
    }

    /// Returns the name of the scope's region, which is the same in every layout.
    pub fn region_name(&self) -> &str {
        &self.path.region_name
    }

    /// Returns the bytes of output after which an operator should
    /// [resume in the next round](Context::resume_next_round), 2 MiB by default.
    pub fn part_bytes(&self) -> usize {
        self.shared.part_bytes.get()
    }

    /// Returns whether the base group runs this scope.
    pub fn is_on_base_group(&self) -> bool {
        self.path.region_index == 0
    }

    /// Returns whether the worker that is being built runs this scope.
    pub(super) fn is_local(&self) -> bool {
        self.path.region_index == self.shared.group.region_index
    }

    pub(super) fn group_index(&self) -> usize {
        if self.is_local() {
            self.shared.group.group_index
        } else {
            0
        }
    }

    pub(super) fn group_count(&self) -> usize {
        self.get_region().group_count
    }

    pub(super) fn get_region(&self) -> &RegionLayout {
        &self.shared.layout.regions()[self.path.region_index]
    }

    /// Returns the enclosing scope, or `None` for the root.
    pub fn parent(&self) -> Option<Self> {
        Some(Self {
            shared: self.shared.clone(),
            path: self.path.parent.clone()?,
        })
    }

    pub(super) fn assert_same(&self, other: &Self) {
        assert!(
            Rc::ptr_eq(&self.path, &other.path),
            "a stream of scope {:?} in region {} cannot be used in scope {:?} in region {}; call \
             enter, leave or link_to first",
            other.path.name,
            other.path.region_name,
            self.path.name,
            self.path.region_name,
        );
    }
}

/// The open end of a loop's feedback edge.
#[must_use = "a feedback edge must be connected"]
pub struct Feedback<T> {
    builder: OperatorBuilder,
    output: Output<T>,
}

impl<T: Clone + 'static> Feedback<T> {
    /// Sends the records of `stream` around the loop, incrementing its counter.
    pub fn connect(self, stream: &Stream<T>) {
        let Self {
            mut builder,
            output,
        } = self;
        let scope = stream.scope();
        let delayed = stream.summarize(scope.clone(), PathSummary::advance(scope.path.depth, 1));
        let input = builder.new_input(&delayed);
        builder.build_stateless(move |context: &mut Context| output.send_all(input.take(context)));
    }
}
