# Catching up in passes

## The problem

A [deployment](deployments.md) should widen the groups in under 15 minutes at 2 billion edges. Estimated from runs on
one-core machines, the snapshot takes 240 s and the load 300 s. The candidate then computed every epoch of that time and of
the window, at about 1.7 times real time, because each epoch with graph events pays for all hops of rank. That is about
30 minutes. A first estimate of 40 counted a rebuild that verifies the snapshot, but a deployment has never run one.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A more recent snapshot, with only the window's messages | Leaves the backlog of the snapshot and the load, which is larger |
| A rebuild's two operators in front of the candidate | Its checkpoints and batches would differ from the ordinary job's |
| More epochs in flight | Helps only while workers wait, and a layout that needs it cannot keep up after the takeover |
| Coalesce while the candidate is "far behind" | Depends on timing, but batches must be deterministic. `units_per_seed` also depends on the skipped epochs. |
| **Passes whose last epoch is in the view** | Chosen |

This was the first design; [real machines](#on-real-machines) changed its order and its number of passes.

In a pass, epochs keep only their messages, so they skip rank and communities. The last one gets all graph events, takes
`units_per_seed` from its stored summary, is compared with that summary, and is checkpointed. The workers then stop. If at
least 100 further epochs can be skipped, and at most three quarters as many as in the previous pass, the controller raises
the last epoch. The workers restore the checkpoint with a job that resumes there. With an unchanged job, the last 364 epochs
are always computed and compared one by one. Recovery from a snapshot is one such pass.

Events of different epochs must keep their order across partitions. So a deferred batch carries its epoch's index as a
section, which fits in an endpoint's padding, and costs no byte on the wire in an ordinary epoch.

## What the simulator found

Stopping at a checkpoint exposed two assumptions that there is always a later one.

- A holder that lost an uncommitted checkpoint after acknowledging it never got it again. The offer is now repeated every 5 s.
- A dead copy kept its slot as a holder until the primary had caught up, which a stopped worker never does. The end of a pass
  now counts as caught up.

With `--deploy`, seeds 0 to 59 pass, and so did 119 of the seeds 240 to 359 before the second fix. In seed 291 the candidate finishes its pass, and then
computes fewer epochs a second than arrive. Passes cannot help such a layout, and it must not take over.

## Measurements

Development builds before and after, run **at the same time** on one 32-core machine at a load average of 38 to over 100. Each had
3 nodes, epochs of 50 ms and a window of 1,500, and went from 3 to 4 workers after 110 s. `gyre verify` passed after each.

| Edges | Events a second | Request to takeover, before | After |
|---|---|---|---|
| 4 million | 6,000 | 20 s | 18 s |
| 8 million | 20,000 | 28 s | 29 s |
| 8 million | 20,000, on a busier machine | Still 1,596 epochs behind at 146 s | 148 s |
| 8 million | 50,000 | Still 829 epochs behind at 275 s | 269 s |
| 8 million | 70,000, without a snapshot | 172 s | 164 s |

In the first two rows the old candidate ran at ten times real time, and a pass's checkpoint costs what it saves. In the third it
ran at 1.4 times, like the large cluster. In the last two, the active workers could not always keep up either.

I expected an epoch with only messages to be nearly free. It was only 1.1 to 2 times as fast in the first pass, probably because its remaining
rounds wait for the scheduler here.

## On real machines

The machines had one core and 4 GiB, and their speed differs up to threefold. Each figure is one run under the standard load, with the default
window, TLS and dedicated roles. An active worker had the share that it has at 2 billion edges: 31 million edges in the base group, and
250 million in a rank group. The spares joined under load, and the candidate had them to itself.

### The first design

Commit `e0d0d78`, 250 million edges, 4 log nodes and one copy, from `base=8 rank=5x1` to `base=10 rank=8x1`. The request came at epoch 1,278, so
there was no snapshot, and the window was a third full in the first pass. **The takeover came after 724 s**, and epoch 8,700 equals the reference.

| Pass | Epochs | Read or restore | Messages | Graph | Checkpoint | Epochs behind at its end |
|---|---|---|---|---|---|---|
| 1 | 913 | 22 s | 46 s | 148 s | 56 s | 3,080 |
| 2 | 2,695 | 10 s | 26 s | 52 s | 51 s | 1,780 |
| 3 | 1,386 | 12 s | 14 s | 31 s | 46 s | 1,420 |
| 4 | 1,035 | 14 s | 12 s | 21 s | 20 s | 1,060 |
| 5 | 654 | 11 s | 10 s | 15 s | 15 s | 910 |

It then ran 25 epochs a second for 62 s, and waited 30 s for a current checkpoint. Freshness p99 was 389 ms over the deployment, and 366 ms before the
joins. No event was refused. But 7 s after the request, one second had a p99 of 1,221 ms, and completions paused for 982 ms.

| Observation | Cause | Change |
|---|---|---|
| Messages ran at 20 epochs a second in the first pass, and at 105 in the second | Before the graph, every author is a community with its own counts and list. I had blamed the rounds. | A pass reads its whole backlog, applies the graph in its **first** epoch, and then the messages |
| Passes 3 to 5 gained 870 epochs in 221 s. Ordinary epochs gain that in 58 s. | A pass recomputes most of rank, and every worker idles during its checkpoint | At most two passes. The second is known to be the last, so the workers do not stop after it. |
| The pause after 7 s | Not isolated. The candidate was reading epoch 0 at about 26 MB/s per worker. | It reads at a rebuild's rate, 12 MiB/s per core |
| A second deployment's snapshot was unfinished after 284 s, while a candidate had read epoch 0 in 22 s | The compaction moves the graph through three more rate limits | No snapshot unless the log before the window has four windows, or 12,000 epochs |
| From 232 s into that snapshot, 120,536 events got 429 | By the code, not by a recorded reason: parts counted as pending input, whose limit is a few MB per partition on these machines | A batch without events is not charged |

With one copy, a checkpoint is written in 10 s, and the rest of its time is the transfer to the storage nodes.

### After those changes

500 million edges, 12 log nodes, from `base=4x4 rank=5x2` with one copy to `base=4x5 rank=5x3` with two, on 70 of 71 joined spares. The request came at
epoch 4,270 with a full window, and needed no snapshot. The build was `e0d0d78` with the first four changes, so it lacked the faster cold load.
**The takeover came after 762 s**, and epoch 12,500 equals the reference.

| Step | Epochs | Time | Epochs behind at its end |
|---|---|---|---|
| Reading and loading the graph; the cluster's own epoch 0 had taken 208 s | | 235 s | |
| Messages, at 80 epochs a second | 3,904 | 47 s | |
| Checkpoint, which both copies write | | 12 s | 3,300 |
| Restore, and the graph of the second pass | | 56 s | |
| Its messages | 2,916 | 42 s | 1,360 |
| Ordinary epochs, 15.4 a second | 3,900 | 255 s | 17 |
| Waiting for the takeover | | 115 s | |

| Interval | Freshness p50 | p99 | Worst second's p99 | Longest gap | Refused |
|---|---|---|---|---|---|
| The 6 minutes before the joins | 299 ms | 561 ms | 1,065 ms | 524 ms | 0 |
| 71 joins in 15 s | 296 ms | 512 ms | 741 ms | 284 ms | 0 |
| The deployment | 296 ms | 729 ms | 2,343 ms | 595 ms | 0 |
| The 14 s after the takeover | 270 ms | 565 ms | 631 ms | 407 ms | 0 |

Ten seconds of the deployment, in five groups, had a p99 above 1 s, and 91 s after the takeover it reached 5.6 s. Each group began within 7 s after I had
run a command on the one-core load generator, and completions did not pause during those of the deployment. So I suspect the generator, but did not show it.
In the first 7 s after epoch 0, long before the request, 368,754 events were refused.

The last wait was a fault. The takeover needed **both** copies of every worker within 4 epochs at one moment, and three copies ran on machines without idle time.
It came 1.4 s after one of them was evicted. With 322 machines it might never have come. One copy of each worker now suffices, which would have made this
run about 650 s. That change, and the one for snapshot parts, ran only in tests. Nothing ran at 2 billion edges, and no deployment that began with a snapshot
ran to its end on these machines.

Not built: several epochs of messages in one epoch of the dataflow, and no messages in the first pass. Each would gain at most the 45 s of a window.
A third pass would gain about as much per second as ordinary epochs do here. The ordinary epochs are the greatest risk: at 13 a second they take twice as long.

## A candidate that is too slow

Seeds change with the code, so I swept them again: 3 of 160 stalled, and seed 287 of the earlier build. Each has limits that the simulator lowers on purpose.

| Seed | Limit | Observation |
|---|---|---|
| 287, 346 | Epochs of 20 ms, 2 in flight, hops of 1 ms | In 287 the active workers complete 47 of 50 epochs a second, and the candidate stays 150 to 300 behind |
| 291, 387 | `batch_window_bytes` of 256 | In 291 the active workers complete 189 of 250 epochs, and the candidate 185 |
| 436 | 43 workers on one disk with an fsync of 5 ms, and a checkpoint every 300 ms | The active workers cannot save their checkpoints either |

So those layouts are too slow, but `gyre deploy` waited for ever. A candidate that computes ordinary epochs for `catch_up_timeout` without reducing its lag is
now aborted, with both counts in the reason.

Seed 323 of `cb03af6` was aborted at 227 of 258 epochs, with epochs of 100 ms, 2 in flight and a network delay of 1 ms. Its `part_bytes` of 40 was a wrong guess.
Its epochs had the same 35 rounds as those of the active workers, and worker 0 was busy 3% of the time. But its 6 base workers had a node
each, so a round waited for the slowest of about 36 batches, and took 6 ms instead of 1.6. That allows under 10 epochs a second, so the abort was right.

The simulator first accepted such an abort from the settings alone, and then drew another layout. It now also deploys the **same** request with longer epochs, which must take
over, and then shortens them. If the layout is over 1.5 times as fast as it was as a candidate, the seed fails. My first limits, 1.2 and 1.1, were below the
check's noise: two seeds with a `batch_window_bytes` of 256 had 1.33 and 1.13, and in the second, two candidates of one request differed by 1.18. An active layout also waits
for its seals, and was 1.7 times slower in one test. So with those settings, a fault that makes a candidate 2.5 times slower could still pass.

That second seed has 1.42 with the final check. Its candidate needed 45 ms per epoch beside active workers at 50 epochs a second, 29 ms beside the same workers at 2 a second,
and 32 ms after its takeover. So the difference is the active workers' traffic on the shared connections, and another seed may exceed 1.5 for that reason.

## An independent review

| Question | Finding | Change |
|---|---|---|
| Can the only caught-up copy fail right after the takeover? | It could not. It commits checkpoints alone, while its twin can be a whole backlog behind. In the simulator, completions stopped for the 90 s that it waits. The former workers hid the first 5 s. | Each worker must once have had a second holder, or a twin within 30 s. That test's takeover comes 21 s later, and its longest gap is 110 ms. It was not run on real machines, where it may bring back part of the 115 s. |
| Can an outage abort a healthy candidate? | By the code, yes: at 15 epochs a second, a stall of 200 s cancels the gain of the other 400. A backlog of the active workers cannot, because seals wait for them. | Two successive halves of the timeout must fail, and each ends only with a retired epoch. Restarting the period after a stall was tried first, but never aborted a very slow candidate. |
| Can loading the graph first change a result? | None found | |
| Why were 368,754 events refused after epoch 0? | Not because of the load, which no limit on pending input counts. Acknowledgements took up to 2.8 s and freshness 4 s, and refusals began once 3 s of input was pending. That is about 17 MB, so only the [memory budget](memory-limit.md) can have been reached. It implies about 0.2 to 0.4 GB of headroom on the fullest node, or under 0.8 GB on one that gathers input; no memory was recorded. | None. The budget is the bound for the worst input, and the delay is [known](checkpoint-cost.md#the-seconds-after-a-load). |
| Did the end-to-end test of layouts need epochs of 400 ms? | Not on two free cores, where it passes in 20 s at 100 ms. It had failed on an overloaded machine. | It runs at 100 ms again, and quadruples the interval once a deployment has taken 10 s, and again at 20 s. Doubling it every 20 s timed out on a seventh of one core. |
