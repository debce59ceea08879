# The job API

## Problem

The `gyre` crate named `SocialJob` in four places, and a new result needed an operator with checkpoint tables, an
undo log, a query handler, a reader, routes, a summary field and a command. The goal was a result in an afternoon.

## Shape

| Option | Verdict |
|---|---|
| Expose the existing traits (`Job`, `QueryHandler`, `JobApi`, `InputFolding`) | Four traits and their encodings for one result. Rejected. |
| A trait with associated event and result types | Needs a list of result types, so tuples or macros. Rejected. |
| One closure, with `job.publish(name, collection)` | Chosen. The tutorial's job is about 30 lines. |

With a closure, the server does not know the results' types until the closure has run. `Application::configure` runs
it once on a graph that never executes, and keeps monomorphized function pointers that parse a key and merge pages.
The same dry run yields the parameters and the graph hash for the job's identity. I considered hashing the executable
instead. It would catch a changed closure, but it would also refuse every rebuilt binary, including the one that fixes
a panic.

**Events stay JSON in the log.** Postcard would be smaller, but it cannot decode `#[serde(tag = "type")]`, which is
how most people write an event enum, and the failure would come at run time on a worker. The price is a second parse,
on the worker. I did not measure it.

**A result is a set of rows, not a map to lists.** With a list per key, a key with a million values would be copied
into the undo log in every epoch that touches it. Rows in a `BTreeMap` cost a logarithm per change, and give ordered
pages. For a page, each worker returns twice its even share plus 16 rows, and the page ends at the smallest last row of
a worker that may have more. Asking each worker for a whole page would move 392 pages for one.

**Provisional values needed no API.** The result's operator runs eagerly, so changes that leave a loop reach it an
iteration at a time. One case is not obvious: an iteration can retract an earlier epoch's intermediate value, which the
table never stored. That leaves a negative sum, and the estimate then shows only the new values.

## A wrong belief: duplicates are compared

The architecture said that a receiver compares each duplicate batch with its original, and a test showed it for a
standby copy. Reading the subscription code for the end-to-end test showed that an ordinary recovery sends no
duplicates: a neighbor subscribes from its own position, so the replayed batches never leave the restored worker. A
nondeterministic operator would have continued from a different state without any report.

| Option | Cost | Verdict |
|---|---|---|
| Resend all replayed batches | The whole replay's traffic again, during a recovery | Rejected |
| A hash per batch, sent with the subscription | About 1,000 entries per neighbor, unbounded in an endless loop, and no operator name | Rejected |
| A digest per epoch with one sum per channel | A second hash of each received batch, and a few kB per subscription | Chosen |

The restored worker computes its side from the batches that it retains anyway, so senders pay nothing in the steady
state. The lowest channel that differs is the one furthest upstream, which names the operator. The check runs before a
summary or checkpoint of the epoch leaves the worker. It does not hold back batches of younger epochs, so those in
flight at the detection are not covered. After a restart of the whole cluster no neighbor has digests, and only the
comparison with the committed summaries remains; it does not name the operator.

The first version compared an epoch only after its last round, and its test failed once in five runs under load. Two
workers of the killed node were restored together. One sent different records to the other, whose correct result
operator then differed too, and the status named that operator first. A digest now records each channel's last round,
so a channel is compared before its records leave, if the digests have arrived by then. The status lists only the
earliest difference.

## Panics and endless loops

A panic stopped the node. The controller then moved the worker, the same event was replayed, and the next node stopped.
Now the worker is restored once, which covers a hardware fault. After a second panic it is restored again, but gets no
input from the failed epoch on. My first plan left it without state, which would have made every complete epoch
unreadable because of one bad event. Skipping the event was never an option: the results would be silently wrong.

The retry could hide a rare panic from the simulator, so `stop_on_job_failure` restores the old behavior there.

An endless loop was invisible in the status, because a wait is reported after half a second without progress, and such a
loop advances every millisecond. Worker 0 now reports the age of its oldest epoch instead. The loop also retains batches
without bound, since no checkpoint can commit, so `max_rounds_per_epoch` stops it like a panic.

## Checking the installation cheaply

A real `cargo install` is a release build of every dependency. The check shares the checkout's build directory and lock
file, so only Gyre's own crates compile, without optimization. The tutorial is executed from its Markdown, starting at
`cargo new`, which is also the test of a crate that depends on Gyre by git URL.

A second run took half the time of the first. Cargo does not look at the modification times of files in its git cache,
so it had installed the previous run's crates. The check now deletes what it compiled.
