# Refusing input near the memory limit

## Why the controller decides

The disk limit is local: a partition refuses input if one of its own replicas is short of space. That
does not work for memory, because events from any partition reach every worker. So nodes report their
memory, and the view carries one cluster-wide shortage.

Resident memory alone also misses the initial load, which sits in the log until epoch 0 is sealed and
then arrives all at once. The controller therefore adds 100 bytes per saved but unprocessed event; a
cold load peaks at 80 to 90 bytes per edge (see `memory.md`). That part is tested only against the
controller's model.

## The first version overshot

With a limit of 256 MiB, three nodes, and batches of 20,000 follows between new accounts:

| Rule | Largest node after input had stopped |
|---|---|
| Refuse at 80% | 270 MiB, over the limit |
| Refuse at 80% of resident memory plus the last second's growth, sampled every 100 ms | 208, 189 and 177 MiB in three runs |

The report, the commit and the epochs in flight take about half a second, and memory grew by roughly
100 MB/s. With the projection, fast growth is refused early and briefly, which also acts as back-pressure.

That workload filled three nodes with only about 280,000 edges. Isolated pairs of new accounts that
arrive as a stream cost far more than 100 bytes each, so the estimate for pending input is not an upper
bound.

## Bounding the overshoot

Measured peaks, in one flood of 600,000 edges on three nodes: 2,200 bytes per edge for isolated pairs, and 2,400
for one chain. The standard graph needs 70. No single estimate serves both, so there are three layers.

**A budget in the view.** The controller's verdict arrives too late for a flood. The view now carries the pending
bytes per partition that fit in the smallest headroom at the worst known cost, and each leader enforces it at
once. That is harmless for a stream, which only gets 429 until its epochs complete. It cannot apply to the
initial load, which would be limited to a thirtieth of what fits.

**A pause between steps,** because a paused worker still answers queries.

**A wait inside the allocator.** One step of a load can allocate a large part of the state, and an allocator may
neither fail nor unwind. A worker's thread therefore counts its allocations, measures the process after an eighth
of the headroom, and sleeps while a request does not fit. It also covers restores. File-backed memory would have
degraded instead of stalling, but one random access per page at disk speed is a stall too.

**A wrong guess: that unfollows free memory.** My first version let them through with a minimum budget. Removing
130,000 of 290,000 pairs then took a node from 162 to 249 MiB of 256, because each removal adds history for 364
epochs. The worker paused, so the history never expired. Removals now obey the budget, which can reach zero, and
it aims at 85% so that a doubling hash table rarely reaches the pause.

Under a limit of 256 MiB, an initial load of random edges was refused at 4.2 million and peaked at 234 MiB. One of
600,000 pairs stalled in epoch 0 with an explanation, after a peak of 269 MiB on one node (with the wait at 97%):
capacity that was granted earlier is touched later, unseen. The tests compare each process's peak resident size
with the limit; they do not run in a control group.

## The same load with the wait at 96%

An initial load of isolated pairs on three nodes, with a release build of f6cb272 on a busy machine. Every run
stalled in epoch 0, as intended. The peak is the largest `VmHWM` of the three nodes, read once none had grown for 6 s.

| Limit, MiB | Pairs | Workers per node | Peak of each run, MiB |
|---|---|---|---|
| 256 | 600,000 | 1 | 242, 241, 243, 246, 245, 241 |
| 256 | 600,000 | 2 | 251, 248, 244, 251, 246, 247 |
| 256 | 600,000 | 4 | 252, 250, 252, 254 |
| 1,024 | 2,400,000 | 2 | 982, 1,009, 995, 1,005 |
| 1,024 | 2,400,000 | 4 | 1,004, 1,000, 1,016 |

No run exceeded the limit. The excess over 96% reached 3.2% of the limit at both sizes, so a reserve in absolute bytes
would not cover it, and the guard is unchanged. It grows with the workers per node, probably because each checks its
request against resident memory that lacks the others' untouched pages. More than 4 workers were not measured and may
pass the limit. One point less of `BLOCK_PERCENT` is 2.6 MiB, so it does not explain why 269 MiB did not recur.

In two runs, the one status request at the end showed no explanation. I did not find out whether that request failed.

## A failover that cannot fit

Placement avoided only nodes that were already at 80%. A checkpoint holder at 75% therefore took a second worker and waited
inside its restore. A holder serves a checkpoint only after loading it, so an empty spare did not help.

A worker's memory is not known apart from its node's. So there are two estimates: the median resident bytes per worker only orders the
nodes, and a low one excludes them. That was first the checkpoint's size, which was too low to exclude a node at 75%. It is now twice
that, or half the median if less. A wrong exclusion would stop a job that could have run. For the
same reason the report carries a second limit, without the division among the nodes of one host.

Four workers with 26 million edges at about 75% of their limit, one of them killed, one run each:

| | Before | After |
|---|---|---|
| With a spare | Stalled until the node was restarted, 15 s later | 25 further epochs within 2.9 s |
| Without | The holder waits at 90% of its limit (16 million edges) | No node restores; the job resumes 2 s after the restart |

## Worker groups

Three estimates assumed that all workers are alike, and that each reads one partition. Reading the code showed it; no cluster was measured.

| Estimate | Error | Now |
|---|---|---|
| A worker's share of the unprocessed input | Divided by all workers, although every group sees all input: half the true share with 64 of 129 workers in the base group | Divided by the base group |
| The budget per partition | One worker's headroom, so 16 partitions on 4 workers could admit four times too much | The base group's headroom, divided by the partitions |
| A typical worker, for failover and relief | The median of all, and a count of workers per node | Weighted by the mean checkpoint of the worker's region |

Dividing the input by each group's own width would charge the single forest worker for all of it, and refuse every large load.

## Short rises

In the [long run](sorted-snapshots.md#the-hour-under-faults), nodes at 60% to 70% of their limit refused input at most repairs. Each refusal delayed acknowledgements by 0.6 to 1.7 s, and the burst after it got 429.
Samples every 30 ms and a profile of page faults showed why. The first checkpoint after skipped ones takes 45 to 70 MB for about a second, on nodes of 300 MB, and that counted twice: as resident memory and as growth.
A restore's growth was projected too. Refusing input frees neither.

| Rule | Run, at 48,000 events/s and a fault a minute | Refused events |
|---|---|---|
| Resident memory and the last second's growth | 12 minutes at 490 MB, partly on an overloaded machine | 2.4% |
| A rise of up to a tenth of the limit counts after 5 s, and a restore is not projected | 9 minutes at 450 MB, at a median of 70% | 0.24% |
| And growth counts only if each third of the second has some, or beyond a fifth of the limit | 34 minutes at 460 MB, at a median of about 63% | 0 |

A fast flood is now refused once its projection reaches 90% instead of 80%. The budget of pending input still ends at 85% of the resident memory, so a checkpoint that passes that level causes 429.

**Wrong guess.** I applied the rule to the initial load too, and `initial_load_of_pairs_completes_or_is_refused` accepted a load that then waited for memory. All growth counts until epoch 0 is complete.

Encoding and writing a delta one table at a time would shrink the rise itself. The store keeps the whole encoded delta, so that it can start again on a full disk.

**Both laxer rules are reverted.** With them, `hostile_traffic_completes_within_the_memory_limit` failed in one of two full test runs: after a flood and its removal, the failover reserve still refused input 120 s later.
Of 16 simultaneous runs, 2 finished within 45 s, and 15 did with the first rule; a build competed only with the former. The flood probably takes more memory before it is refused. The rules are `a1c7d67c`, `cf5918f8` and `cbc1434a`, and the hour ran with them.

## A refusal that outlasted its flood

The laxer admission only made this likelier. With the strict one, runs of the hostile test stayed at about 154, 128 and 133 MiB without input, until history expired or for longer.
The reserve resumes below about 150 MiB on the largest of such nodes. One of them, with 115 MiB of anonymous memory, held:

| Part | MiB | How I knew |
|---|---|---|
| Free pages of threads | 32 | `mi_collect` on each thread in turn: 17 from the four HTTP threads, 4 from the network thread, 4 from the store, 3 from the workers |
| Pages that hold only zeros | 24 | A scan of the arena. An empty node had 45 MiB, of which 40 were huge pages. |
| Live blocks | About 20 | mimalloc's sampling profiler, on some node of a later run |

The purge ran on one thread of the blocking pool, which can release only pages that no thread owns. A worker released its own from 80% of the limit, but the reserve refuses from about 58%.

| Change | Gain by itself |
|---|---|
| While input is refused, every service thread, the network thread and each HTTP thread releases its pages twice a second | The first row |
| No huge pages under a limit below 1 GiB | An empty node takes 18 MiB instead of 45, and the zero pages after a flood are 5 MiB |

With both, 32 of 32 runs passed, 8 at a time on 8 cores with a load average above 200. The former build usually passes too, so I compared four runs of each, all at once on 8 cores, with `GYRE_HOSTILE_SEEDS=0..16`:

| | Before | After |
|---|---|---|
| A run's longest time from the end of a flood to accepted input | 42 to 59 s | 3 to 7 s |
| Duration of a run | 245 to 259 s | 97 to 104 s |

The laxer admission was not tried again, and the refusals during repairs were not measured again.

**Wrong guess:** that the workers' heaps held the garbage, or the trending dictionary. It was the threads that had received the flood.

**What remains** is fragmentation: 67 MiB stay resident for 16 MiB of live blocks, probably since each thread keeps a partly used page per size class. Over 23 episodes in place of the test's 4, on an overloaded machine, the nodes
levelled off at about 148, 137 and 135 MiB, and input resumed after each episode, although two episodes took about half a minute.

`epoch_that_does_not_fit_completes_once_a_node_is_added` had failed because its load fitted: it relied on that waste. The load is now twice the largest that was seen to fit.

`graph_that_fits_no_single_node_is_rebuilt_pruned_and_survives_a_failure` passed 3 of 3 simultaneous runs on 8 busy cores, in 260 s each. Its rebuilds run at a niceness of 10, so a host without an idle core slows them tenfold.
