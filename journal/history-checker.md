# An independent history checker

A model that had written none of the product wrote `gyre-checker` from the promises and the API page alone.

## Problem

The simulator had passed thousands of seeds, but its oracle was written beside the services, and it has no real
socket, disk, clock or processor contention. Nobody had looked at what a client sees on separate machines.

## Design choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to find a batch in a log of 300 million events | Its first event is a message with a unique topic | Looking only at the receipt's position cannot find a duplicate, or a refused batch that was saved |
| How to check results beside the standard load | `event_count` of every epoch, the recorder's own 128 accounts at every queried epoch by a 20-line search, and the whole reference at a few epochs | The reference at every epoch costs many seconds each at 150 million edges. The digests cover all state, so a corruption that persists shows at the next sample. |
| How to check that `latest` is linearizable | A register that only grows needs no search: compare each reply with the highest epoch seen before its request | A general linearizability search is exponential and adds nothing here |
| When to inject the next fault | As soon as three status replies in a row say `full` | A fixed interval either wastes time or leaves the fault model |
| Client | Plain HTTP | `gyre-client` retries and fails over, which would hide the very replies that the rules are about |

## Planted bugs on real processes

| Bug | Scenario | Result |
|---|---|---|
| `OldDiskVotes` | Three nodes; one restarts from an old image together with a node that was down | Caught: acknowledged batches missing, summaries changed, and eight more rules |
| `CompleteEarly` | The metadata followers die, then the leader dies and loses its disk | Caught: `LatestIsLinearizable`, 3 replies |
| `SkipReplay` | All nodes crash and restart | Caught only as a stall (`AcknowledgedCompletes`): nodes exit after the replay, so no wrong summary reached a client |

Wrong guesses:

- I expected `CompleteEarly` to show without a fault, as a stale `latest` right after an announcement, or after
  five crashes of all nodes. It showed in neither: the leader answers reads from the same early state, and its own
  log keeps the entry. The leader has to lose the entry.
- I expected `SkipReplay` to give a wrong summary. Twice it stopped the cluster instead, and the first time the
  checker had no log to check and so no verdict. The recorder now writes the stall into the history.
- Four busy loops did not make a one-core machine five times slower: freshness did not move. The kernel's
  `sched_autogroup_enabled` was 1, which makes them share one half. Stopping the process for 16 ms of every 20 ms works.
- My first recovery time took the stalest batch *sent* before the next fault, which that next fault had delayed.
  It reported 37 s for a 16 s recovery. It now takes the stalest batch *completed* by then, and prints `-` if
  the recovery overlaps the next fault.
