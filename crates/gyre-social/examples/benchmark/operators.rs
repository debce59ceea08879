//! The processor time and the memory of each operator, summed over the workers.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicIsize, AtomicU64, Ordering::Relaxed};

use crate::usage::ThreadUsage;

#[repr(align(128))]
struct OperatorUsage {
    name: OnceLock<String>,
    nanoseconds: AtomicU64,
    max_nanoseconds: AtomicU64,
    /// The sum of the squares of the calls' microseconds.
    square_sum: AtomicU64,
    byte_count: AtomicIsize,
    peak_byte_count: AtomicIsize,
}

/// By tag. Tag 0 is for allocations outside operators, and the last element has the total.
static OPERATORS: [OperatorUsage; 256] = [const {
    OperatorUsage {
        name: OnceLock::new(),
        nanoseconds: AtomicU64::new(0),
        max_nanoseconds: AtomicU64::new(0),
        square_sum: AtomicU64::new(0),
        byte_count: AtomicIsize::new(0),
        peak_byte_count: AtomicIsize::new(0),
    }
}; 256];
static TOTAL: &OperatorUsage = &OPERATORS[255];

thread_local! {
    static CURRENT_TAG: Cell<u8> = const { Cell::new(0) };
}

/// Returns the tag of the operator that this thread is running.
pub fn get_current_tag() -> u8 {
    CURRENT_TAG.get()
}

/// Adds `difference` to the bytes of the operator with `tag`.
pub fn count_operator_bytes(tag: u8, difference: isize) {
    if tag == 0 {
        return;
    }
    for usage in [&OPERATORS[usize::from(tag)], TOTAL] {
        let byte_count = usage.byte_count.fetch_add(difference, Relaxed) + difference;
        if byte_count > usage.peak_byte_count.load(Relaxed) {
            usage.peak_byte_count.store(byte_count, Relaxed);
        }
    }
}

/// Implements [`gyre_dataflow::profiling::OperatorHook`].
pub fn measure_call(name: &str, call: &mut dyn FnMut()) {
    let has_name = |&tag: &u8| OPERATORS[usize::from(tag)].name.get_or_init(|| name.into()) == name;
    let tag = (1..u8::MAX)
        .find(has_name)
        .expect("the job has over 254 operator names");
    let thread = ThreadUsage::current();
    let start_time = thread.get_cpu_time();
    CURRENT_TAG.set(tag);
    call();
    CURRENT_TAG.set(0);
    let nanoseconds = (thread.get_cpu_time() - start_time).as_nanos() as u64;
    for usage in [&OPERATORS[usize::from(tag)], TOTAL] {
        usage.nanoseconds.fetch_add(nanoseconds, Relaxed);
        usage.max_nanoseconds.fetch_max(nanoseconds, Relaxed);
        (usage.square_sum).fetch_add((nanoseconds / 1000).pow(2), Relaxed);
    }
}

/// Prints the usage since the last call. Memory belongs to the operator that allocated it, and the
/// times exclude checkpoints and exchanges. `typical ms` is the mean of the calls, weighted by their time.
pub fn print_operator_usage(event_count: u64, edge_count: u64) {
    TOTAL.name.get_or_init(|| "all operators".into());
    println!(
        "{:>36}  ns/event  typical ms  longest ms  bytes/edge  peak bytes/edge",
        "operator"
    );
    for usage in &OPERATORS {
        let byte_count = usage.byte_count.load(Relaxed);
        let total_nanoseconds = usage.nanoseconds.swap(0, Relaxed) as f64;
        let nanoseconds = total_nanoseconds / event_count as f64;
        let typical_milliseconds = usage.square_sum.swap(0, Relaxed) as f64 / total_nanoseconds;
        let max_milliseconds = usage.max_nanoseconds.swap(0, Relaxed) as f64 / 1e6;
        let [bytes, peak_bytes] = [byte_count, usage.peak_byte_count.swap(byte_count, Relaxed)]
            .map(|byte_count| byte_count as f64 / edge_count as f64);
        if let Some(name) = usage.name.get()
            && (nanoseconds >= 1.0 || peak_bytes >= 0.02)
        {
            println!(
                "{name:>36} {nanoseconds:9.0} {typical_milliseconds:11.2} {max_milliseconds:11.1} \
                 {bytes:11.2} {peak_bytes:16.2}"
            );
        }
    }
}
