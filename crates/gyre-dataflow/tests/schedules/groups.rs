//! Generated dataflows with regions, links and bounded loops, on generated layouts.

use std::num::NonZero;
use std::sync::Arc;

use gyre_dataflow::testing::{add_valid_region, job_from_fn};
use gyre_dataflow::{Context, Grid, Job, Route, Scope, Stream, WorkerLayout};
use proptest::prelude::*;

use crate::shapes::{Shape, Token, build_shape, generate_shape, mix, output_sum, read_tokens};
use crate::{assert_schedule_has_no_effect, generate_epochs, generate_schedule, run_sequentially};

const REGION_NAMES: [&str; 3] = ["first", "second", "third"];

#[derive(Clone, Copy, Debug)]
enum RouteKind {
    To,
    Broadcast,
    Nested,
    First,
}

/// A link to a region, where 0 is the base.
#[derive(Clone, Copy, Debug)]
struct Link {
    region_index: usize,
    route: RouteKind,
}

/// A piece of a generated dataflow, from a stream of one region to a stream of any region.
#[derive(Clone, Debug)]
enum Stage {
    Shape(Link, Shape),
    BoundedLoop {
        link: Link,
        iteration_count: u32,
        is_pipelined: bool,
        body: Shape,
        feedback_routes: Vec<RouteKind>,
    },
    /// Two branches that end in one region.
    Parallel([Vec<Stage>; 2], Link),
}

fn generate_route() -> impl Strategy<Value = RouteKind> {
    use RouteKind::*;
    prop::sample::select(vec![To, To, Broadcast, Nested, Nested, First])
}

fn generate_link() -> impl Strategy<Value = Link> {
    (0..=REGION_NAMES.len(), generate_route()).prop_map(|(region_index, route)| Link {
        region_index,
        route,
    })
}

fn generate_stages(shape: BoxedStrategy<Shape>) -> impl Strategy<Value = Vec<Stage>> {
    let shape = prop_oneof![3 => shape, 1 => Just(Shape::Sequence(Vec::new()))];
    let routes = prop::collection::vec(generate_route(), 1..3);
    let leaf = prop_oneof![
        (generate_link(), shape.clone()).prop_map(|(link, shape)| Stage::Shape(link, shape)),
        (generate_link(), 0..7_u32, any::<bool>(), shape, routes).prop_map(
            |(link, iteration_count, is_pipelined, body, feedback_routes)| Stage::BoundedLoop {
                link,
                iteration_count,
                is_pipelined,
                body,
                feedback_routes
            }
        ),
    ]
    .boxed();
    let branches = prop::array::uniform2(prop::collection::vec(leaf.clone(), 0..3));
    let parallel =
        (branches, generate_link()).prop_map(|(stages, link)| Stage::Parallel(stages, link));
    prop::collection::vec(prop_oneof![3 => leaf, 1 => parallel], 1..4)
}

/// Returns `tokens` on the workers that may send them along a route of `kind`, and that route.
fn prepare_route(
    tokens: &Stream<Token>,
    target: &Scope,
    kind: RouteKind,
) -> (Stream<Token>, Route<Token>) {
    let (source, partitioner) = (tokens.scope(), target.partitioner());
    let route = match kind {
        RouteKind::To => Route::to(move |token: &Token| partitioner.worker_for(token.value)),
        RouteKind::Broadcast => Route::broadcast(),
        RouteKind::Nested => {
            let width = partitioner.worker_count();
            let min_width = width.min(source.partitioner().worker_count());
            let workers =
                Vec::from_iter((source.worker_index() % min_width..width).step_by(min_width));
            Route::nested(move |token: &Token| workers[token.value as usize % workers.len()])
        }
        RouteKind::First => return (tokens.send_to(|_| 0), Route::first()),
    };
    (tokens.clone(), route)
}

/// Keeps one copy of each token that has arrived along a route of `kind`.
fn remove_copies(tokens: Stream<Token>, kind: RouteKind) -> Stream<Token> {
    let (partitioner, worker) = (tokens.scope().partitioner(), tokens.scope().worker_index());
    match kind {
        RouteKind::Broadcast => tokens.filter(move |it| partitioner.worker_for(it.value) == worker),
        _ => tokens,
    }
}

fn build_link(tokens: &Stream<Token>, regions: &[Scope], link: Link) -> Stream<Token> {
    let region = &regions[link.region_index];
    let (tokens, route) = prepare_route(tokens, region, link.route);
    remove_copies(tokens.link_to(region, route), link.route)
}

/// Returns the tokens of part `index` of `part_count` disjoint parts.
fn select_part(tokens: &Stream<Token>, index: usize, part_count: usize) -> Stream<Token> {
    tokens.filter(move |token| (token.value >> 16) as usize % part_count == index)
}

fn build_stage(stage: &Stage, tokens: &Stream<Token>, regions: &[Scope]) -> Stream<Token> {
    match stage {
        Stage::Shape(link, shape) => build_shape(shape, &build_link(tokens, regions, *link)),
        Stage::Parallel(branches, link) => {
            let [left, right] = [0, 1]
                .map(|index| build_stages(&branches[index], select_part(tokens, index, 2), regions))
                .map(|branch| build_link(&branch, regions, *link));
            left.concat(&right)
        }
        &Stage::BoundedLoop {
            link,
            iteration_count,
            is_pipelined,
            ref body,
            ref feedback_routes,
        } => {
            let (region, costs) = (
                &regions[link.region_index],
                vec![1; iteration_count as usize],
            );
            let bounded_loop = match is_pipelined {
                true => region.new_pipelined_loop("pipelined", &costs, tokens),
                false => region.new_bounded_loop("bounded", iteration_count, tokens),
            };
            let mut tokens = bounded_loop.enter(&build_link(tokens, regions, link));
            let mut feedbacks = Vec::new();
            for &kind in feedback_routes {
                let (feedback, repeated) = bounded_loop.feedback();
                tokens = tokens.concat(&remove_copies(repeated, kind));
                feedbacks.push((feedback, kind));
            }
            let mut builder = bounded_loop.new_operator("mix iteration");
            let input = builder.new_input(&tokens);
            let (output, tokens) = builder.new_output();
            builder.run_eagerly();
            builder.build(move |context: &mut Context| {
                for token in input.take(context) {
                    let value = mix(token.value, context.iteration().counter());
                    output.send(Token { value, ..token });
                }
            });
            let results = build_shape(body, &tokens);
            for (index, (feedback, kind)) in feedbacks.into_iter().enumerate() {
                let part = select_part(&results, index, feedback_routes.len());
                let (part, route) = prepare_route(&part, &part.scope(), kind);
                feedback.connect(&part, route);
            }
            select_part(&results, 0, iteration_count.max(1) as usize).leave()
        }
    }
}

fn build_stages(stages: &[Stage], tokens: Stream<Token>, regions: &[Scope]) -> Stream<Token> {
    (stages.iter()).fold(tokens, |tokens, stage| build_stage(stage, &tokens, regions))
}

fn build_job(stages: Vec<Stage>, last_route: RouteKind, part_bytes: usize) -> Arc<dyn Job> {
    job_from_fn(move |dataflow| {
        dataflow.set_part_bytes(NonZero::new(part_bytes).unwrap());
        let mut regions = vec![dataflow.root()];
        regions.extend(REGION_NAMES.map(|name| dataflow.new_region(name)));
        let tokens = build_stages(&stages, read_tokens(dataflow), &regions);
        let link = Link {
            region_index: 0,
            route: last_route,
        };
        output_sum(dataflow, &build_link(&tokens, &regions, link));
    })
}

/// A generated job and layout.
#[derive(Clone, Debug)]
struct Case {
    stages: Vec<Stage>,
    last_route: RouteKind,
    part_bytes: usize,
    base_dimensions: Vec<usize>,
    /// The group count and the width of each region, as far as the job allows them.
    region_shapes: [(usize, usize); 3],
}

fn generate_case(shape: BoxedStrategy<Shape>) -> impl Strategy<Value = Case> {
    (
        generate_stages(shape),
        generate_route(),
        prop::sample::select(vec![1, 16, 1 << 20]),
        prop::sample::select(vec![vec![1], vec![2], vec![3], vec![2, 2]]),
        prop::array::uniform3((0..5_usize, 1..4_usize)),
    )
        .prop_map(
            |(stages, last_route, part_bytes, base_dimensions, region_shapes)| Case {
                stages,
                last_route,
                part_bytes,
                base_dimensions,
                region_shapes,
            },
        )
}

impl Case {
    fn build_job_and_layout(self) -> (Arc<dyn Job>, WorkerLayout) {
        let job = build_job(self.stages, self.last_route, self.part_bytes);
        let mut layout = WorkerLayout::from(Grid::new(&self.base_dimensions));
        for (name, (group_count, width)) in REGION_NAMES.into_iter().zip(self.region_shapes) {
            layout = add_valid_region(&*job, layout, name, group_count, width);
        }
        (job, layout)
    }
}

/// Generates the shapes whose output does not depend on the assignment of tokens to workers.
fn generate_stateless_shape() -> BoxedStrategy<Shape> {
    prop_oneof![
        Just(Shape::Exchange),
        Just(Shape::Loop(Shape::Exchange.into()))
    ]
    .boxed()
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 2000, ..ProptestConfig::default() })]

    #[test]
    fn link_batches_are_identical_under_every_schedule_and_failure(
        case in generate_case(generate_shape(2).boxed()),
        epochs in generate_epochs(12),
        schedule in generate_schedule(),
    ) {
        let (job, layout) = case.build_job_and_layout();
        assert_schedule_has_no_effect(&job, &layout, &epochs, schedule);
    }

    #[test]
    fn outputs_are_identical_in_every_valid_layout(
        case in generate_case(generate_stateless_shape()),
        epochs in generate_epochs(12),
    ) {
        let (job, layout) = case.build_job_and_layout();
        let [actual, expected] =
            [layout, Grid::new(&[1]).into()].map(|it| run_sequentially(&job, &it, &epochs));
        prop_assert_eq!(actual.outputs(), expected.outputs());
    }
}
