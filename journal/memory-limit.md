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
