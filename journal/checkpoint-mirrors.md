# Restoring redundancy without loading the survivors

## Problem

[On 400 machines](full-load-runs.md) a rank copy took up to 142 s to replace, because its only source was the twin, which has 29% of a core to
spare. A wider window raised freshness p99 to 1.1 s. Log repair, a rebuild and the fixed hedge delay had similar faults, which are below.
[The third run](full-load-runs.md) has what they gained on separate machines.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A third ordinary holder | It gets each checkpoint up to 1.5 s after the commit, so 64 workers would enter and leave the committed holders every 3 s, each with a view |
| Feed a holder only the merged base run | That run is rewritten after deltas of half its size, so it costs more than the deltas |
| Restore an old checkpoint and replay | All senders would retain, and then resend, half a minute of batches |
| A mirror for each copy | Works even if their hashes differ, but loads both copies, so that neither masks the other |
| **One mirror, fed by the primary and outside the commit** | The primary sends its deltas once more, about 4 MB/s, and one whole checkpoint after a load |

The choice rests on the two copies writing the same bytes. They did for all workers of local clusters with 5 million edges, and for the rank worker with
30 million. **Wrong guess:** that this would outlast a restore. A restored rank copy and its twin had different hashes from then on. So the successor names
the twin's checkpoints to the mirror, and falls back to the twin. If the survivor of one replacement fails later, that replacement is as slow as before.

The 400-machine layout has 58 log nodes that lead nothing, and 17 spares, for 64 rank workers. Followers come first, because a spare that takes
a worker over has to give its mirror up.

## Measured

In the tests of the real stores, the twin sends nothing if the mirror is current, and exactly the missing deltas if it has stalled. With 16 to 18 local processes, a
rank checkpoint of 150 MB and a development build, one run each, after SIGKILL of the primary:

| Source | Load average on 32 cores | Copy starts | Restore | `full` |
|---|---|---|---|---|
| The mirror, which became the successor | About 100 | 0.5 s | 2.4 s | 5.2 s |
| The same, with the mirror 40% filled | About 250 | 5.0 s | 3.5 s | 15.1 s |
| The twin | About 250 | 14.3 s | 4.9 s | 22.0 s |
| The twin, after SIGSTOP | About 100 | | 2.4 s | 8.0 s |

In a further run at the higher load, the copy had not saved its first checkpoint when the primary was killed, and no replacement started in 30 s.
A new mirror had been competing with that checkpoint; it now waits for it.

The restore is the job's decoding, and its profile is flat. It probably is most of the 31.5 s gap with one copy too. Fetching from several holders cannot
shorten that gap, since only one survives, and on one core neither can restoring while fetching. Both were left alone.

## Log repair

A node's copies now share 20 MiB/s. A receiver states its share in its responses, so it needs no queue. In virtual time, three copies of 20 MiB take 3 to 4 s
with a common sender or receiver, and under 2 s without. The first version took 4.6 s: Raft repeats an append that is waiting in the queue, and a third of the
bytes were duplicates. A new append now replaces those that it supersedes.

## Rebuilds

After running out of memory, a rebuild used all nodes. With dedicated roles a reader now gets 507 instead. A snapshot keeps that fallback, because a log that
cannot be pruned stops the input.

## Point queries

At the full load the histogram of latencies falls by about 45% per 2 ms up to 26 ms, and then flattens until 34 ms. That matches queries that waited 20 ms for
their hedge. Without that step, p99 would be 28 to 30 ms by extrapolation. The delay now follows the 92nd percentile of the node's queries. The median of 14 ms
is probably the confirmed read of `latest`, which crosses up to four nodes and waits up to 5 ms at the relay. A p99 of 10 ms needs another design for that read.
