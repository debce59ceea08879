# Release 0.2.0 on one-core machines

The manual had these figures until release 0.4.0.

## Freshness

This section and the next three are from release 0.2.0, on AMD EPYC virtual machines with one core, 4 GiB and a disk of 32 GB. Their traffic crosses a user-space tunnel that
runs on that core and carries about 87 MB/s, and their speed differs up to threefold. Clusters use TLS and default settings, and
run as root, so workers have [real-time priority](../docs/internals/node.md#scheduling-priority). A further machine sends the load.
Each figure is one run. [The journal](full-load-runs.md) has every run with its commit, the failed ones too.

```sh
gyre init --hosts hosts --workers-per-node 1 --host-memory 4 --expected-edges 2B --await-load
gyre load --initial --generate 2B --shard INDEX/128    # on 128 storage nodes
gyre load --finish
gyre bench --edges 2B --duration 1030s --receipts run.receipts --report run.json
gyre verify --receipts run.receipts --epoch 6100,10400
```

| Machines | Base group | Rank groups | Copies | Seconds | Window | p50 | p99 | Greatest |
|---|---|---|---|---|---|---|---|---|
| 400 | 4×4×4 | 8 of 8 | 2 | The first 300 | Filling | 360 ms | 606 ms | 934 ms |
| 400 | | | | The next 300 | Full | 360 ms | 496 ms | 729 ms |
| 400, with seven faults | | | | The next 425 | Full | 375 ms | 553 ms | 3,277 ms |
| 128 | 4×4×3 | 5 of 8 | 1 | 330 | Filling, and full for 45 s | 598 ms | 958 ms | 1,450 ms |

No event was refused, no query failed, and the sampled epochs equal the reference. The median machine used 72% of its
core on 400 machines and 77% on 128, measured from outside. The bulk readers followed for 40 s, and each scenario for 55 s, with a window that
was about 95% full. `dominant-author` sent binary batches. `merge-split` ran on a new cluster with 1.96 billion edges and without mirrors, and its
figure omits the first 10 s after the load, when p99 was 4.9 s.

### Where the time goes

| Step | Median time |
|---|---|
| The producer's batch, and the rest of the epoch | About 60 ms |
| Three rounds of the base group, until the rank groups have the edits | 48 ms |
| 30 iterations of rank, at about 7 ms each. Communities and trending finish 80 ms earlier. | 228 ms |
| Summing the ranks, and gathering the summary | 14 ms |
| Sealing, committing and announcing | About 25 ms |

These come from [a trace](worker-groups.md#the-budget-of-an-epoch) of a build with a median of 385 ms. **Packets set the limit.**
A rank worker computes for 13% of the time, and more than half of a hop passes between the first write and the last arrival.

## Failures

![The p50 and p99 of freshness in each second, through seven faults](freshness-0.2.0.svg)

| Fault on 400 machines | Longest gap until the next | Greatest freshness |
|---|---|---|
| A rank worker's machine freezes | 322 ms | 688 ms |
| A base worker's machine loses power | 301 ms | 770 ms |
| A real-time process takes 80% of a base worker's core for 35 s | 262 ms | 668 ms |
| The leader of a log partition freezes for 20 s | 524 ms | 836 ms |
| The metadata leader cannot send for 20 s | 569 ms | 872 ms |
| A log leader's disk does 20 operations a second for 30 s, in a build that did not yet [move the leadership](slow-disks.md) | 388 ms | 3,277 ms |
| A rank worker's machine loses 20% of its packets for 30 s | 205 ms | 545 ms |

Around the loss of either worker, the gaps were 217 and 243 ms. A new rank copy takes about 30 s each to fetch its checkpoint from the
mirror, to restore it and to catch up. A base copy without a mirror fetched for 20 to 98 s.

**The second copy** takes 129 more machines and about 200 GB more memory. With one copy, on 128 machines, a rank worker's power loss stopped
completion for 31.5 s while it restored 2.2 GB, and 46 million events got 429.

## Seeds

Two seeds were added and then removed at the full load. Each request took 3.1 to 3.2 s, during which the seed was
[prepared](../docs/internals/graph-and-rank.md#seeds). The longest gap was 828 ms, and freshness p99 in that minute was 2.5 s.

## Deployments

`gyre deploy` widened a cluster with 500 million edges and a full window under the standard load, from `base=4x4 rank=5x2` with one copy to
`base=4x5 rank=5x3` with two, on 70 added machines. The takeover came after 762 s. Freshness p99 was 729 ms, the longest gap 595 ms, no event was refused,
and a later epoch equals the reference. Ten single seconds had a p99 above 1 s, at most 2.3 s. That build applied each pass as one [merged epoch](../docs/architecture.md#rebuilds-and-snapshots), so a deployment may take longer. None has run at the full load. After about 15,000
epochs of the standard load, a deployment first writes a snapshot, which adds over 5 minutes. [The journal](catching-up-in-passes.md) has each step.
