# Rebuilds as deployments

## The problem

Old epochs were rebuilt by a second runtime inside the HTTP server, with its own coordinator, placement, leases, exchange
and query path. The simulator could not run it, and used a stand-in for snapshots. It had two rebuild methods and a third
loop for the change feed, and lost every replica with its coordinator. Above it, the built-in and users' jobs had an HTTP
backend each, and `gyre-job` imported the social job.

## The job API

`gyre-job` now knows only a `BaseJob` that an application may extend. An extension trait for `Application::extend_social`
would have needed a new import in every such job, so `gyre::Application` wraps the generic type instead. One `JobApi`
serves all jobs, with the social routes as an optional part.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Where rebuilds live | More slots like the candidate's | Each would get checkpoints, copies and failover, and every planner would iterate over 32 |
| | **A map in the view, which only its own planner reads** | A flag in the generation selects the service. Placements never change, so a lost worker restarts the attempt. |
| How input is compacted | Replay every epoch, as a candidate does | A day is 864,000 epochs of rank |
| | Write a snapshot to the log first | Every old query would write up to 17 bytes per edge, three times |
| | Two dataflows, one after the other | A faster neighbor's batches arrive before the second exists |
| | **Two operators in front of the job** | The ordinary exchange carries the shuffle. A snapshot is the same dataflow without a job. |
| The built-in job's window | Fold its messages into the last epoch | Such a replica cannot run forward, which was the reason for a second method |
| | Run the window in full, as a user's job does | 600 epochs of rank |
| | **Only the messages, then the graph in the last epoch** | One pass, and the same code for replicas and replays |

The compaction takes 64 epochs of the log per epoch of the dataflow, so a long log does not cost a round per epoch.

The live job is protected in five ways. The threads have niceness 10, and the batches use the bulk lane. A worker stops
at its memory budget, where a live one would block in the allocator and stop the input. Its panics and errors become
reports. And those reports have a field of their own, so no other planner mistakes a rebuild for a straggler.

## Size

| Lines, with unit tests | Before | After |
|---|---|---|
| `gyre-server/src/history` | 3,092 | 627: choosing a source, and the pruner |
| The jobs' compactors | 300 | 178 |
| View, planner, worker service and operators | | 1,931 |
| Total | 3,392 | 2,736 |

With the changes to shared code, the product lost 399 lines. I had expected more: the exchange and the leases went, but
the queue, eviction, placement and memory rules are needed in any runtime, and the sans-I/O versions are longer than `async` ones.

## Time

Release builds before and after, run **at the same time** on one 32-core machine at a load average of 94 to 138. Each had 4 nodes,
10 million edges, the standard load and a window of 300 epochs, and rebuilt about epoch 400.

| Measure | Before, three runs | After |
|---|---|---|
| Rebuild, s | 21.6, 24.8, 18.4 | 23.7, 29.1, 25.3 |
| Growth of resident memory at the peak, MiB | 830, 823, 729 | 794, 840, 813 |
| Freshness p50 before it, ms | 88, 102, 184 | 88, 105, 165 |
| Freshness p50 during it, ms | 102, 107, 132 | 109, 109, 145 |
| Worst second's p99 during it, ms | 207, 223, 299 | 259, 240, 496 |
| Snapshot with its verification, s | 17.9, 48.4, 48.9 | 18.4, 48.7, 48.7 |

Rebuilds took 10 to 38% longer. The likely cause is the window's 300 epochs, whose rounds each wait for a thread at
niceness 10 on an overloaded machine; I did not isolate it. The two later snapshots took the same time in both builds, so they
probably waited for a checkpoint. Nothing was measured on an idle machine, on several machines, or above 10 million edges.

## What the simulator found

Every run now reads old epochs from replicas and replays, writes and verifies real snapshots, and ends with the answer of a pin.

- Attempts restarted without any fault. A worker discarded the batches of an epoch's last round although the neighbor had no
  subscription, either not yet or because a late `Undeliverable` notice had removed it. After the fix, 40 calm seeds rebuilt 96 epochs without a restart.
- My first audit asked for an unpinned epoch, which a `max_age` of 2 s pruned sooner than it could be rebuilt. It now pins the epoch.

Seeds 100 to 259 pass under 1,724 faults. With `--deploy`, 79 of the seeds 300 to 379 pass. In seed 317 the candidate computes
43 epochs a second of the 50 that arrive, and never takes over. It does not either if no rebuild starts after it has.
