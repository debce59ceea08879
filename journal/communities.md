# Connected components: cores in front of a contraction

The contraction has since been replaced by [a forest](community-forest.md).

All figures come from `experiments/communities/` on a 32-core AMD EPYC that eight other jobs shared (load average
25 to 75). Rounds, bytes and counts are deterministic. CPU times are noisy and include thread wake-ups.

## The problem

The components must be exact under deletions, pipeline across epochs (an iteration may use only the same iteration
of the previous epoch), fit in rank's 34 rounds together with trending, and add under 8 bytes per edge. They must
also survive chains, hubs, the loss of the smallest id, and two huge communities that merge and split in every
epoch. Trending adds a requirement: accounts should rarely change label, and the giant community should have few
labels, because counts are kept per label and topic.

## The candidates, at 40 million edges

`simulate` recomputes each algorithm's state from scratch per epoch and models the messages from the difference.
The standard column is 10 epochs of 600 changes, and the scenario columns are the worst of their first 2 epochs.
"Records" are stored in addition to the graph.

| Algorithm | Messages per change | Records per edge | Rounds | Smallest id toggles: messages | Merge and split: messages | Chain of 100,000: rounds |
|---|---|---|---|---|---|---|
| Differential label propagation | 14.3 | 3.93 | 13 | 155 million | 82 million | over 200 (stopped) |
| Distance-labeled spanning forest (lower bound) | 3.2 | 0.05 | 10 | 1,662 | 40 million | over 200 (stopped) |
| Hashed roots, 8 stages, then the quotient | 5.2 | 2.00 | 11 | 2,740 | 2,740 | 11, but the chain lands in the quotient |
| Contraction with degree priorities | 6.7 | 0.074 | 11 | 3,495 | 7,876 | 17 |

The first two fail the adversarial cases outright. Hashed roots needs each neighbor's cluster stored per edge, and
leaves a quotient of 69,000 edges plus every chain and island to an algorithm that it does not specify.

Contraction with degree priorities, the starting design's favorite, passes all four, and the simulation flatters
it: it counts no messages for names and sizes, finishes on one worker at 4,000 edges, and assumes that a vertex
knows its neighbors' priorities for free. I did not build it, for three reasons, of which only the first is
measured:

- One vertex of a higher level holds 34,663 of the 2.96 million records. On 400 workers that alone is 4.7 times the
  mean.
- A hub that changes parent moves all of its edges, and with degree priorities one follow of a greater hub causes
  that.
- The graph store has no room for a priority per edge, so a vertex that loses its parent must ask all neighbors,
  which adds two rounds to a level.

So the choice was not a clear win on the standard load. It was made for the worst cases and for the single label.

## What was built

The spanning forest is the cheapest row on the standard load because it stores nothing per edge. Its two failures
have separate causes, and each has a fix:

1. *It floods across a bridge.* Make joining take support in proportion to the degree (bootstrap percolation), with
   hysteresis. A bridge then admits a few low-degree accounts and stops.
2. *It needs as many rounds as the diameter.* Stop after a fixed depth, and give the rest to a contraction. The
   rest is small, so that contraction can be simple: explicit edges, hashed priorities, members carried upward and
   no downward pass. With hashed priorities a hub changes parent with probability 1/degree per edge change.

Cost of the communities alone (`measure`, minus a `--variant graph-only` run; 40 million edges, 4 workers, 6,000
changes per epoch, three alternating runs):

| | Cores and contraction | The same contraction alone (4 million edges, 600 changes per epoch) |
|---|---|---|
| Heap per edge | 4.2 bytes | 323 bytes |
| CPU per edge change | 4.4, 3.5, 3.3 µs | 89 µs |
| Wire bytes per edge change | 31 | 665 |
| Checkpoint bytes per edge change | 30 | 684 |
| Cold load per edge | 6 wire bytes; CPU within the noise (0 to 0.24 µs) | 117 wire bytes; 4.3 µs |
| Rounds, with 3 for the graph store and the output | 22 to 29 | 22 to 25 |

The whole job takes 34 rounds with or without communities and trending. Restoring a worker with 5 million edges
from memory took 122 to 174 ms without communities and 136 to 161 ms with them. The islands of a 2-billion-edge
graph, run alone, needed two levels more than those of 40 million edges, so the margin at full scale is small.

Scenarios, at 40 million edges on 8 workers, with the graph store included (the standard load's worst epoch sends
94 kB and relabels 85 accounts):

| Scenario | Rounds | Worst epoch: wall time | Wire | Relabeled accounts |
|---|---|---|---|---|
| Smallest id leaves and returns | 24 to 25 | 11 ms | 92 kB | 86 |
| Merge and split, 40 and 10 million edges | 30 to 33 | 36 ms | 109 kB | 85 |
| Chain: built or deleted | 45 | 634 ms | 43 MB | 100,039 |
| Chain: attached, cut or detached | 45 | 79 ms | 327 kB | 2,842 |
| Ring: built or deleted | 47 | 504 ms | 44 MB | 100,039 |
| Tree: built or deleted | 43 | 414 ms | 36 MB | 100,039 |
| Mesh: built or deleted | 35 | 406 ms | 53 MB | 90,039 |
| Mesh: 300 edges cut | 35 | 33 ms | 1.8 MB | 14,562 |
| An account follows 500,000 | 24 to 25 | 53 ms | 385 kB | 85 |
| A fifth of the edges deleted in 5 epochs | 24 to 27 | 465 ms | 106 MB | 10,727 |

The whole job (`cargo run --release -p gyre-social --example benchmark -- --grid 4 --in-flight 1 --epochs 400
--verify --scenario ...`; 40 million edges, no log or network) equaled the reference at the end of each run. The
standard load takes 9 to 10 ms of CPU per worker and epoch, of which a profile gives the communities about 6%.

| Scenario | Mean rounds per 100 epochs | CPU per worker and epoch | Slowest epoch |
|---|---|---|---|
| Smallest id | 34 | 10 ms | 69 ms |
| Merge and split | 34 to 35 | 10 to 11 ms | 61 ms |
| Chain, two runs | 46 to 48 | 11 to 17 ms | 389 and 674 ms |
| Tree | 42 to 44 | 11 to 14 ms | 597 ms |
| Mesh | 38 | 11 to 15 ms | 378 ms |
| Celebrity | 34 | 48 ms during the surge, of which rank alone took 31 to 35 in an earlier run | 568 ms |

## Changes after the first version, each with its own gain

| Problem, and how it showed | Change | Before | After |
|---|---|---|---|
| The join threshold followed the core's share of the graph. A test put the root in an isolated star with 6% of the degrees, and one bridge flooded the social graph next to it. | The threshold also tightens once the core stops growing. | 52% of a cold load's bytes per toggle | under 1% |
| On a uniform graph with 2 edges per account, six stages reached a few percent and the contraction took the rest. | A core that is still growing is extended by the next. | 1,170 bytes per edge, 688 µs per change, 57 to 63 rounds | 110 bytes, 25 to 34 µs, 30 to 35 rounds |
| An account that followed 500,000 others became the root (10 million edges). | Followed accounts count an eighth. | a rebuild of 1.2 s CPU and 36 MB | no rebuild at 40 million edges; not rerun at 10 |
| Each new follower of the root moved to the first stage. The job's CPU time doubled in the celebrity scenario. | A limit on the members next to the root. | 312 and 149 wire bytes per change in the two halves of the surge | 102 and 22 |
| Sorted insertions left the B-trees half empty. | Rebuild a tree at a checkpoint if a quarter of it changed. | about 1,100 bytes per chain edge (10 million edges) | about 750 (40 million) |
| Every batch carried figures that all workers already knew. | They pass through a local feedback edge. | 147 wire bytes per change at 600 per epoch on 8 workers, with the graph store | 123 to 128 |

An isolated star beside a much larger graph would have been stored on one worker, so a hub outside the cores now
starts a core whatever its share. That came from reasoning, and a test covers it.

## Wrong guesses and rejected ideas

- **Fewer stages do not save rounds.** At depths 6, 5 and 4 the standard load took 20 to 23, 19 to 24 and 18 to 25
  rounds: what the core misses makes the contraction deeper. Six stays.
- **Ending the contraction at large clusters,** with their links in the replicated table, would bound the levels.
  On a graph of many dense blocks the links are a constant share of all edges, so the contraction runs to the top
  and only cluster ids are replicated.
- **"Stay in your old core"** is the obvious way to stop a flood, but an early stage cannot read a later stage of the
  previous epoch without breaking the pipeline. The thresholds use only the stage's own state.
- **A root election that knows the incumbent** has the same problem. Ordering by (class, seniority) needs no
  incumbent.

## Two attacks that cost one edge, or one account

Both became scenarios first. CPU is per worker and epoch in the job benchmark (40 million edges, 8 workers, a busy
machine, one run each); the standard load takes about 5 ms.

**`bot-tree`** toggles one edge between the root and a tree of 400,000 accounts whose degrees sit just under each
stage's threshold.

| Version | CPU, ms | Wire, kB |
|---|---|---|
| Fixed thresholds | 348 to 367 | 11,300 |
| A budget of degrees per worker, stage and epoch for moves to an earlier stage | 141 to 145 | 5,070 |
| **Such a move happens with probability 4 × support / degree** | 6.5 to 9.0 | 57 |

The budget was the obvious fix, and it held the cascade. It still admitted the tree's top account, whose degree of
201 is less than any budget that the standard load can live with. Taking that one vertex out of the contraction
regroups 200 subtrees, each with up to a cluster's worth of accounts. The draw makes the *expected* cost
proportional to the support instead, needs no counter, and changes nothing in the late stages, whose threshold is
already a quarter. It is skipped in an epoch that changes a root, because a rebuild must not leave the giant
community to the contraction. One toggle in 50 is still expensive.

**`rival-hub`** gives an isolated account four times the root's followers. It took over core 0, and the giant
community was rebuilt in core 1: 95 ms per epoch over 25 epochs, with a slowest epoch of 2.7 s. With the score classes
capped at 65,536, seniority decides, and those epochs take 7.8 to 8.3 ms. The price is that a cluster which starts
empty can lose its cores for good to four hubs that reach the cap before its giant community does. Before, four hubs
could take them from any cluster at any time.

## Tests

Random streams run under random thresholds, small enough that a hundred accounts have several cores, extensions and
clusters, with random grids, schedules and worker restores, against union-find. They passed on their first run, so I
planted three bugs. Two were caught in a second. The third, not revisiting accounts when an extension ends, changes
nothing, because the election stage before it sends them all anyway.

## Not done

- A root that loses and regains half of its followers rebuilds its core each time (about 120 ns of CPU per edge).
  Rank's cost in such an epoch should be greater, but I did not measure the two together.
- A tuned tree with over 1/64 of all degrees gets a core of its own, whose root can then be toggled. Not measured.
- The contraction stores each edge four times per level, in B-trees. A packed layout might halve its memory.
