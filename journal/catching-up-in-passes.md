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
rounds wait for the scheduler here. Nothing was measured on an idle machine or on several, so the 15 minutes are not shown.
The next steps would be several epochs of messages in one epoch of the dataflow, and no messages in a pass that is certain to
have a successor.
