# Failure detection, failover and stragglers

## Problem

A dead machine stops every epoch, so detection counts fully against the 5 s limit on the gap in
completions. A false verdict is safe but costs a recovery, and a storm of them could keep a saturated
cluster from ever finishing one.

## Detection

A neighbor's suspicion only makes the leader probe; the verdict needs both. Time until every node has
the new view, with the real Control services, 100 nodes, virtual time and 1 ms per hop:

| Victim | Silent (power loss, pause, partition) | Connections refused (dead process) |
|---|---|---|
| Leaf | 1.24 s | not measured |
| Inner node | 1.11 s | 0.20 s |
| Metadata leader | 1.10 s | 0.20 s |

Counting two refused connections as a verdict gains 0.9 s for a killed process. The leader's death
costs nothing extra, because the election overlaps the probes and the new leader has been probing the
old one all along.

Rules that exist because the simple version misbehaves:

- **Startup.** A new leader cannot tell a late node from a dead one. A grace period for every new
  leader would add 10 s to each failure of the leader. So "the cluster has started" is a flag that
  travels down the tree and lives only in memory: it survives an election but not a restart of all.
- **Stale evidence.** Probes that failed before a node had started would condemn it the moment
  startup ends. The leader restarts its probe when a new process first reports.
- **Partial partitions.** Both ends answer the leader, so neither is ever "down", yet no epoch
  completes. One end is evicted, and may return only when its accusers reach it again. Otherwise it
  would return at once and flap.
- **Large outages.** A longer timeout was not enough: if racks boot over several minutes, the first
  few nodes would receive every worker. Nothing can complete without every log partition anyway, so
  the controller now waits for as long as one lacks a majority.
- **Isolated leader.** If the leader is the node with the most broken links, it resigns.

## Where a worker goes

A spare has processor time but not the checkpoint; the backup holder has the checkpoint but already
runs a worker. Eight spares cannot hold the checkpoints of 392 workers, because each would receive 49
workers' deltas. So the size decides: up to 32 MiB (0.4 s at 87 MB/s) the spare fetches it, and above
that the holder restores and ordinary rebalancing moves the worker on. The threshold is an estimate.

## Stragglers

Waiting time alone blames the wrong nodes: the slow worker's row waits for it in the first hop, and
everyone else waits for that row in the second. Subtracting a worker's own waiting from the time that
it is waited for cancels the intermediaries.

Bytes sent are a poor measure of work, so a heavy worker can look like a slow machine. The fallback is
the experiment itself: a worker that is also the straggler on its next machine is declared heavy and
stays there.

Two slow things are not workers at all, and got their own rules: a checkpoint holder that stops the
committed checkpoint from advancing, and a metadata leader with slow commits.
