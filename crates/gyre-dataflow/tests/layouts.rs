//! Graphs that are rejected in every layout, and layouts that a valid graph cannot run on.

use std::sync::Arc;

use gyre_dataflow::testing::{TestCluster, job_from_fn};
use gyre_dataflow::{
    BoundedLoop, Context, Dataflow, Grid, InputBatch, Job, Route, Scope, Stream, Worker,
    WorkerLayout, catch_panic,
};

/// Adds operators to the input bytes and the region `side`.
type BuildFunction = fn(&Stream<u8>, &Scope);

fn create_job(build: BuildFunction) -> Arc<dyn Job> {
    job_from_fn(move |dataflow: &Dataflow| {
        let bytes = dataflow.input().flat_map(|batch| batch.payload);
        build(&bytes, &dataflow.new_region("side"));
    })
}

fn create_layout(group_count: usize, width: usize) -> WorkerLayout {
    let base = WorkerLayout::from(Grid::new(&[2]));
    match group_count {
        0 => base,
        _ => base.with_region("side", group_count, width),
    }
}

/// Returns the output of an operator in `scope`, and a function that connects its input later.
fn defer_input(scope: &Scope) -> (Stream<u8>, impl FnOnce(&Stream<u8>) + use<>) {
    let mut builder = scope.new_operator("forward");
    let (output, stream) = builder.new_output();
    let connect = move |source: &Stream<u8>| {
        let input = builder.new_input(source);
        builder.build(move |context: &mut Context| output.send_all(input.take(context)));
    };
    (stream, connect)
}

fn enter_loop(bytes: &Stream<u8>, region: &Scope) -> (BoundedLoop, Stream<u8>) {
    let bounded_loop = region.new_bounded_loop("bounded", 3, bytes);
    let entered = bounded_loop.enter(&bytes.link_to(region, Route::broadcast()));
    (bounded_loop, entered)
}

/// Asserts that the job fails with `expected_text` whether or not its region has a group.
#[track_caller]
fn assert_fails_in_every_layout(expected_text: &str, build: BuildFunction) {
    for layout in [create_layout(0, 0), create_layout(1, 1)] {
        let message = catch_panic(|| {
            let mut cluster = TestCluster::new(create_job(build), layout, 0);
            cluster.push_epoch(vec![vec![InputBatch::new(0, 1, vec![1])]; 2]);
            cluster.run_until_complete();
        });
        let message = message.unwrap_err();
        assert!(message.contains(expected_text), "{message}");
    }
}

/// Asserts that the job is valid on the base group, but not on `layout`.
#[track_caller]
fn assert_layout_is_refused(layout: WorkerLayout, expected_text: &str, build: BuildFunction) {
    let job = create_job(build);
    assert_eq!(Worker::check_layout(&*job, &create_layout(0, 0)), Ok(()));
    let error = Worker::check_layout(&*job, &layout).unwrap_err();
    assert!(error.to_string().contains(expected_text), "{error}");
}

#[test]
fn cycle_across_regions_is_rejected() {
    assert_fails_in_every_layout("cycle", |bytes, region| {
        let (returned, connect) = defer_input(&bytes.scope());
        let sent = bytes.concat(&returned).link_to(region, Route::broadcast());
        connect(&sent.link_to(&bytes.scope(), Route::broadcast()));
    });
    assert_fails_in_every_layout("needs a BoundedLoop", |bytes, region| {
        (bytes.enter(&bytes.scope().new_loop("unbounded"))).link_to(region, Route::broadcast());
    });
}

#[test]
fn links_out_of_order_are_rejected() {
    let expected_text = "link 0 (from base to side) depends on link 1 (from side to base)";
    assert_fails_in_every_layout(expected_text, |bytes, region| {
        let (returned, connect) = defer_input(&bytes.scope());
        returned.link_to(region, Route::broadcast());
        connect(&build_source(region).link_to(&bytes.scope(), Route::broadcast()));
    });
    assert_fails_in_every_layout("depends on link 3 (from side to side)", |bytes, region| {
        let (bounded_loop, entered) = enter_loop(bytes, region);
        let (feedback, repeated) = bounded_loop.feedback();
        repeated.leave().link_to(&bytes.scope(), Route::broadcast());
        feedback.connect(&entered, Route::broadcast());
    });
    assert_fails_in_every_layout("no earlier link enters", |bytes, region| {
        build_source(region).link_to(&bytes.scope(), Route::broadcast());
    });
}

/// Returns the output of an operator without inputs.
fn build_source(scope: &Scope) -> Stream<u8> {
    let mut builder = scope.new_operator("source");
    let (output, stream) = builder.new_output();
    builder.run_every_epoch();
    builder.build(move |_: &mut Context| output.send(0));
    stream
}

#[test]
fn record_that_its_route_cannot_carry_fails_the_job() {
    let expected_text = "operator link panicked in epoch 0: the route leads";
    assert_fails_in_every_layout(expected_text, |bytes, region| {
        bytes.link_to(region, Route::first());
    });
    assert_fails_in_every_layout(expected_text, |bytes, region| {
        bytes.link_to(region, Route::nested(|_| 1));
    });
    assert_fails_in_every_layout("panicked in epoch 0", |bytes, region| {
        bytes.link_to(region, Route::to(|_| 2));
    });
}

#[test]
fn misuse_of_a_bounded_loop_fails_the_job() {
    assert_fails_in_every_layout("without a record of its trigger", |bytes, region| {
        let bounded_loop = region.new_bounded_loop("bounded", 3, &bytes.filter(|_| false));
        bounded_loop.enter(&bytes.link_to(region, Route::broadcast()));
    });
    assert_fails_in_every_layout("call BoundedLoop::feedback", |bytes, region| {
        _ = enter_loop(bytes, region).1.scope().feedback::<u8>();
    });
    assert_fails_in_every_layout("notify_at is unavailable", |bytes, region| {
        let builder = enter_loop(bytes, region).0.new_operator("notify");
        builder.build(|context: &mut Context| context.notify_at(context.iteration().next()));
    });
}

#[test]
fn workers_that_no_link_starts_are_refused() {
    assert_layout_is_refused(create_layout(1, 1), "no link enters it", |_, _| {});
    assert_layout_is_refused(create_layout(1, 2), "Route::first", |bytes, region| {
        let sent = bytes.send_to(|_| 0).link_to(region, Route::first());
        (sent.link_to(&bytes.scope(), Route::broadcast())).link_to(region, Route::broadcast());
    });
}

#[test]
fn groups_that_would_change_the_results_are_refused() {
    assert_layout_is_refused(create_layout(2, 1), "each would send", |bytes, region| {
        (bytes.link_to(region, Route::broadcast())).link_to(&bytes.scope(), Route::broadcast());
    });
    assert_layout_is_refused(create_layout(2, 1), "only a part", |bytes, region| {
        enter_loop(bytes, region).1.leave().gather(|_, _| {});
    });
    assert_layout_is_refused(create_layout(2, 1), "only a part", |bytes, region| {
        let results = enter_loop(bytes, region).1.leave();
        region.new_bounded_loop("second", 3, bytes).enter(&results);
    });
}
