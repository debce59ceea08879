# Controlling two copies of every worker

## Problem

The data path masked a faulty copy, but the control plane still treated one copy as special. Queries went only to the
primary. A commit needed the primary and a second disk, so either copy's failure stopped commits until 1.5 GB had been
copied, at full speed, from the only copy left. Four policies moved workers, and compared loads across regions.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Symmetry | A list of equal instances in the view; or keep `primary` and `copy`, and swap the names | Swap. The stored view is unchanged, and only `copy` is ever evicted. |
| Replacement | Start the instance at once; or make its node a checkpoint holder first | Holder first. Senders then retain batches for the restore (3.7 s below), not for the transfer (33 s). |
| Commits | Wait for two disks; or proceed with one | Proceed if no other live node has the committed checkpoint, or once the second holder is a whole interval behind. Neither rule needs a timer. |
| Queries | Ask both copies; remember the last winner; or hedge | Hedge after 20 ms, with a budget. At 1,000 queries/s, a node asks one worker about once in 8 s, so the view changes before a remembered winner would help. |
| Moves | Four policies | One score per node marks it slow, and one planner empties slow nodes. Rebalancing and memory relief stay, because they concern capacity. |

Steal-time moves are gone: the worst seconds of the 1,000-node run followed one. Warm standby is gone, because a second copy needs no
restore. A cluster with one copy loses its early restore; that cost was not measured again.

## Nodes that return

All of 400 machines were killed within 2 s and restarted 5 s later. The metadata leader outlived 67 compute nodes and chose successors for their
copies, many of them log nodes. The former hosts returned with the committed checkpoints, but a successor stayed the best host for as long as it
was up. Gigabytes were copied, 59 log partitions moved, and median freshness was 640 ms instead of 360 ms for at least 100 s.

Waiting before choosing a successor would prolong every real failure. Recording former hosts would change the stored view. Instead, the reports
identify them: a store keeps a checkpoint until a newer one is committed, and a node that returns with it restarts its copy at once. If the twin has
committed meanwhile, the node is empty, and replaces only a successor that holds log replicas, at the cost of restarting that transfer.
Log replicas leave a node only once its copy has caught up, and that copy then stays. This was tested in the controller's model, and not measured on machines.

## Pacing the transfer

`large_state --copies 2 --workers 2 --state-gigabytes 1`, in a debug build on a 32-core machine with a load average near 100, one run each:

| Pace | Changes per worker | Restored | Transfer | Until `full` |
|---|---|---|---|---|
| By size: 12 MB/s for deltas, up to 61 MB/s for a whole checkpoint | 8 MB/s | 1.59 GB | 51 s | 55.7 s |
| 61 MB/s for every transfer to a successor | 15 MB/s | 1.72 GB | 33 s | 38.6 s |

The first was a wrong guess. After the whole checkpoint, the successor has to fetch the deltas that accumulated meanwhile, and at 12 MB/s
it barely gains on them. The twin also starts no merge during a transfer, because a merge removes the checkpoint that the two have in common.
[On one-core machines](full-load-runs.md) that rate delayed the twin, and the window is now smaller.

## Faults on local processes

26 processes on that machine, with 2 base, 2 rank and 1 communities worker, 100 ms epochs, a tiny graph and about 800 point queries per row:

| Fault, observed for 12 s | Longest time between completions | Slowest query | Until `full` |
|---|---|---|---|
| None | 0.19 s | 32 ms | |
| SIGSTOP, primary of worker 0, twice | 0.13 s; 0.12 s | 29 ms; 50 ms | 3.3 s; 3.7 s |
| SIGSTOP, copy of a base worker | 0.15 s | 16 ms | 4.1 s |
| SIGSTOP, primary of a rank worker | 0.35 s | 22 ms | 2.3 s |
| SIGKILL, communities | 0.15 s | 17 ms | 2.3 s |

No query failed, and the committed checkpoint was never more than 40 epochs old. An earlier run had 0.13 s for the rank worker and 0.46 s for
communities, so the outliers do not follow the fault. That run's queries were invalid: they used an unknown route and accepted its 404.
The sign was that none took the 20 ms of a hedge.
