# Replacing a leader in half a second

## Problem

On 400 machines a frozen metadata leader caused a gap of 4.0 s, most of it after the election had succeeded, and three
healthy nodes were marked down. Clients waited 2 to 15 s for a frozen node.

## Causes

The gains were not measured separately.

| Cause | Change |
|---|---|
| The tree's indexes left out the current metadata replicas, so replacing one shifted them and gave many nodes a new parent. Up to 156 nodes connected to the new replica at once. | Fixed indexes; those connections take turns |
| The whole log went to the learner as fast as it acknowledged | 20 MiB/s |
| Two connection timeouts counted as a dead process, whatever `failure_timeout` was | Only failures in close succession count |
| A busy leader's own late probes confirmed every suspicion | Another node must answer a later probe four times sooner |
| A node that received nothing reported every peer, and the leader's first connection to that peer could be slow | Such a node is no witness. The simulator found this one, after all the others were fixed. |
| Elections took 0.8 and 1 s | 0.4 s in a term that has lasted a few seconds |
| Routers and children found a new leader by polling, every 150 and 500 ms | The leader tells them |
| Nodes that had bypassed an inner node were attached to the old leader, and the new one did not know them. A simulated gap was 706 ms. | The inner node tells them |
| A requested seal searched for every partition's leader every 10 to 80 ms | One search per 6 ms |

Halving `failure_timeout` was rejected by reasoning: a needless election costs a few round trips, but a needless verdict costs a
restore. A fixed short election timeout could keep a group with slow disks electing forever. Followers hear from their leader
every 150 ms, so 0.4 s is the least that tolerates a stall of 200 ms.

A short client timeout would break long polls and large uploads, and hedged requests would double the load of a slow
cluster. The clients instead compare a probe of the silent node with one of the next node.

## Result

The longest gap on any healthy node, in seconds, before and after, from one run each of
`gyre-simulator --rehearse 400 --workers 64 --fail ROLE`. "Down" means that a healthy node was marked down or slow, which ends the run.

| Role | Kill | Freeze | Receives nothing | Sends nothing |
|---|---|---|---|---|
| Metadata leader | 0.69, 0.28 | 1.10, 0.49 | 2.25, 0.44 | Down, 0.41 |
| Leader of partition 0 | 1.60, 0.25 | 2.69, 0.41 | 1.28, 0.45 | 1.27, 0.48 |
| Another log leader | 2.00, 0.25 | 2.27, 0.28 | 2.23, 0.38 | Down, 0.26 |
| Inner node | 0.33, 0.28 | 0.74, 0.39 | Down, 0.27 | Not reached, 0.25 |
| Relay of seals, after only | 0.27 | 0.29 | 0.30 | 0.30 |
| Relay of reads, after only | 0.26 | 0.26 | 0.26 | 0.28 |

The simulator charges no processor time, so it does not show the effect of pacing.

Twenty local processes with dedicated roles ran `gyre bench` with 200 queries a second for 85 s, in development builds on a
busy machine. The metadata leader and a log leader were each frozen twice for 9 s. One run each:

| | Gaps | Freshness p99 | Longest acknowledgement | Longest query |
|---|---|---|---|---|
| Before | 1.09, 1.08, 1.55, 1.12 s | 1.27 s | 2.02 s | 2.62 s |
| After | 0.41, 0.52, 0.44, 0.38 s | 0.37 s | 0.46 s | 0.51 s |
