//! Order-preserving parallel iteration in bounded memory.

use std::ops::Range;

use rayon::prelude::*;

/// Maps `items` on all cores, a few at a time, and yields the results in order.
pub(crate) fn map_in_parallel<T: Send, U: Send>(
    mut items: impl Iterator<Item = T>,
    map: impl Fn(T) -> U + Sync,
) -> impl Iterator<Item = U> {
    let map_next_group = move || {
        let group: Vec<_> = items
            .by_ref()
            .take(2 * rayon::current_num_threads())
            .collect();
        (!group.is_empty()).then(|| group.into_par_iter().map(&map).collect::<Vec<_>>())
    };
    std::iter::from_fn(map_next_group).flatten()
}

/// Cuts `range` into consecutive chunks of at most `chunk_size` indexes.
pub(crate) fn split_range(range: Range<u64>, chunk_size: u64) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    range
        .step_by(chunk_size as usize)
        .map(move |start| start..end.min(start + chunk_size))
}

/// Runs blocking `work` outside the asynchronous runtime's threads and returns its result.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    // Unlike `spawn_blocking`, a plain thread does not delay the runtime's shutdown.
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || sender.send(work()));
    receiver.await.expect("the blocking thread panicked")
}
