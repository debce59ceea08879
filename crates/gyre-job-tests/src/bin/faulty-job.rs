//! A job with a map and a loop, whose events can also trigger each way in which a job can fail.

use std::fs::File;
use std::path::Path;
use std::sync::{LazyLock, Once};

use gyre::dataflow::Context;
use gyre::{Application, JobBuilder, Stream, upsert};

#[derive(Clone, serde::Serialize, serde::Deserialize, PartialEq)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Event {
    /// Assigns or removes `key` in the result `values`.
    Set { key: String, value: Option<i64> },
    /// Counts `key` in the result `counters` up to `limit`, by one per iteration.
    Count { key: u64, limit: u64 },
    /// Publishes the process id, which differs after a recovery.
    ProcessId,
    /// Panics unless the file `fixed` exists, which stands for a corrected binary.
    Poison,
    /// Is sent to a worker, although the binary encoding cannot read a tagged enum.
    Undecodable,
    /// Never returns.
    Hang,
    /// Returns once the file `released` exists.
    WaitForRelease,
    /// Blocks all workers of the first node that processes it.
    HangOnce,
    /// Makes the job refuse further input.
    Full,
    /// Explains a delay that does not follow.
    ExplainDelay,
    /// Allocates 300 MiB at once.
    Allocate,
    /// Keeps the process id in the operator's state, and sends no record.
    StoreProcessId,
    /// Publishes the process id that the same worker has stored.
    PublishStoredProcessId,
    /// Recurses without end, unless the file `fixed` exists.
    OverflowStack,
    /// Aborts the process, unless the file `fixed` exists.
    Abort,
    /// Aborts the first process that reaches it, as a fault of the hardware would.
    AbortOnce,
    /// Aborts the process from a new thread, unless the file `fixed` exists.
    AbortInThread,
    /// Exits the process from the thread that `main` has started, unless the file `fixed` exists.
    ExitInPool,
    /// Exits the process, unless the file `fixed` exists.
    Exit,
    /// Ends the process without its exit handlers.
    ExitImmediately,
    /// Aborts the process that converts it from JSON.
    AbortInConversion {
        #[serde(deserialize_with = "abort_conversion")]
        value: u8,
    },
    /// Aborts the process that converts it from JSON, from a new thread.
    AbortInConversionThread {
        #[serde(deserialize_with = "abort_conversion_in_thread")]
        value: u8,
    },
}

unsafe extern "C" {
    safe fn _exit(status: std::ffi::c_int) -> !;
}

static EXIT_REQUEST: Once = Once::new();

/// Is complete once a worker of this process has reached [`Event::WaitForRelease`].
static RELEASE_WAIT: Once = Once::new();

fn abort_conversion<'de, D: serde::Deserializer<'de>>(_: D) -> Result<u8, D::Error> {
    std::process::abort()
}

fn abort_conversion_in_thread<'de, D: serde::Deserializer<'de>>(_: D) -> Result<u8, D::Error> {
    Ok(std::thread::spawn(|| std::process::abort()).join().unwrap())
}

fn build(events: Stream<Event>, job: &mut JobBuilder) {
    // This stands for a checkpoint that takes long to load.
    let thread = std::thread::current();
    let is_worker = thread.name().is_some_and(|it| it.starts_with("worker"));
    if is_worker && Path::new("block-restores").exists() {
        File::create("restoring").unwrap();
        // The file is empty, or holds the duration of the load in seconds.
        match std::fs::read_to_string("block-restores").unwrap().parse() {
            Ok(seconds) => std::thread::sleep(std::time::Duration::from_secs(seconds)),
            Err(_) => block_forever(),
        }
    }
    let scale: i64 = job.get_parameter("scale", 1);
    let crash_mode: String = job.get_parameter("crash_mode", String::new());
    match crash_mode.as_str() {
        "exit_in_build" => std::process::exit(1),
        "hang_in_build" => {
            File::create("building").unwrap();
            block_forever()
        }
        "overflow_in_build" => recurse_until_fixed(),
        "abort_in_build_thread" => _ = std::thread::spawn(|| std::process::abort()).join(),
        "abort_in_detached_thread" if is_worker => abort_in_detached_thread(),
        "abort_beside_release_wait" if is_worker => drop(std::thread::spawn(|| {
            RELEASE_WAIT.wait();
            std::process::abort()
        })),
        _ => {}
    }
    let assignments = events.flat_map(move |event| match event {
        Event::Set { key, value } => Some((
            key,
            value.map(|value| value.checked_mul(scale).expect("scale is too large")),
        )),
        _ => None,
    });
    // Unlike `Event::Allocate`, this can affect a candidate alone.
    let allocation_bytes: usize = job.get_parameter("allocation_bytes", 0);
    let assignments = assignments.map(move |assignment| {
        // No allocation has this size, so it selects a crash that affects a candidate alone.
        if allocation_bytes == i64::MAX as usize {
            recurse_until_fixed();
        }
        drop(std::hint::black_box(vec![0_u8; allocation_bytes]));
        assignment
    });
    job.publish("values", upsert(&assignments));
    job.publish("counters", count_up(&events));
    job.publish("process_ids", trigger_faults(&events));
}

fn count_up(events: &Stream<Event>) -> Stream<((u64, u64), i64)> {
    let scope = events.scope().new_loop("counting");
    let (feedback, successors) = scope.feedback();
    let starts = events.flat_map(|event| match event {
        Event::Count { key, limit } => Some((key, 0, limit)),
        _ => None,
    });
    let counters = starts.enter(&scope).concat(&successors);
    let next =
        counters.flat_map(|(key, count, limit)| (count < limit).then_some((key, count + 1, limit)));
    feedback.connect(&next.exchange(|&(key, count, _)| key ^ count));
    let replace_previous = |(key, count, _): (u64, u64, u64)| {
        let deletion = count.checked_sub(1).map(|previous| ((key, previous), -1));
        deletion.into_iter().chain([((key, count), 1)])
    };
    counters.flat_map(replace_previous).leave()
}

fn trigger_faults(events: &Stream<Event>) -> Stream<((u32, u32), i64)> {
    events
        .filter(|event| matches!(event, Event::Undecodable))
        .broadcast();
    let hang_requests = events.flat_map(|event| matches!(event, Event::HangOnce).then_some(0_u8));
    hang_requests.broadcast().map(|_| {
        static IS_FIRST_NODE: LazyLock<bool> = LazyLock::new(|| File::create_new("hung").is_ok());
        if *IS_FIRST_NODE {
            block_forever();
        }
    });
    let mut builder = events.scope().new_operator("faults");
    let input = builder.new_input(events);
    let (output, process_ids) = builder.new_output();
    let mut stored_process_id = 0;
    builder.build(move |context: &mut Context| {
        for event in input.take(context) {
            match event {
                // Some of these keys belong to other workers.
                Event::ProcessId => {
                    (0..32).for_each(|key| output.send(((key, std::process::id()), 1)))
                }
                Event::StoreProcessId => stored_process_id = std::process::id(),
                Event::PublishStoredProcessId => output.send(((0, stored_process_id), 1)),
                Event::Poison => assert!(Path::new("fixed").exists(), "the event is poison"),
                Event::OverflowStack => recurse_until_fixed(),
                Event::Abort if !Path::new("fixed").exists() => std::process::abort(),
                Event::AbortOnce if File::create_new("aborted").is_ok() => std::process::abort(),
                Event::AbortInThread if !Path::new("fixed").exists() => {
                    let builder = std::thread::Builder::new().name("helper".to_owned());
                    _ = builder.spawn(|| std::process::abort()).unwrap().join();
                }
                Event::ExitInPool if !Path::new("fixed").exists() => {
                    EXIT_REQUEST.call_once(|| {});
                    block_forever();
                }
                Event::Exit if !Path::new("fixed").exists() => std::process::exit(1),
                Event::ExitImmediately => _exit(1),
                Event::Hang => block_forever(),
                Event::WaitForRelease => wait_for_release(),
                Event::Allocate => drop(std::hint::black_box(vec![0_u8; 300 << 20])),
                Event::ExplainDelay => context.explain_delay("sorting".to_owned()),
                Event::Full => context.refuse_input("the job is full".to_owned()),
                _ => {}
            }
        }
    });
    process_ids
}

/// Aborts once the calling worker is idle. The first caller blocks instead, so that its deployment
/// cannot take over before the others crash.
fn abort_in_detached_thread() {
    if File::create_new("blocked").is_ok() {
        block_forever();
    }
    std::thread::spawn(|| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        std::process::abort()
    });
}

fn wait_for_release() {
    RELEASE_WAIT.call_once(|| {});
    while !Path::new("released").exists() {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
}

fn recurse_until_fixed() {
    if !Path::new("fixed").exists() {
        recurse_until_fixed();
    }
    // This prevents a tail call.
    std::hint::black_box(());
}

fn block_forever() -> ! {
    loop {
        std::thread::park();
    }
}

fn main() -> std::process::ExitCode {
    std::thread::spawn(|| {
        EXIT_REQUEST.wait();
        std::process::exit(1)
    });
    gyre::run(Application::new("faulty", build))
}
