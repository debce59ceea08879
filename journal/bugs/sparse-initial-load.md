# An accepted initial load can exceed the memory

**Found by** an audit (J19), and reproduced by an independent model tester. **Reproduction:** `known/j19a-initial-load-of-pairs-never-completes`.
Three nodes of 512 MiB accept 2 million isolated pairs, and epoch 0 then waits for memory. The status says so, nothing is lost, and the epoch completes once nodes or memory are added.

**Cause.** The workers see epoch 0 only after its seal, so admission cannot measure it, and charges 60 or 100 bytes per event.

**What was tried.** The proposed fix was to charge per distinct account too, from a sketch of the ids. To choose that charge, these loads ran on three nodes of one worker, once each, with a release build.
Bytes are the sum of the nodes' peaks, less the 187 MiB of an empty cluster. Each graph has 500,000 accounts.

| Graph | Edges per account | Bytes per account |
|---|---|---|
| Isolated pairs | 0.5 | 1,530 |
| One star | 1 | 530 |
| One chain | 1 | 2,060 |
| Preferential attachment | 2 | 700 |
| A mesh | 2 | 2,380 |
| Preferential attachment | 4 | 890 |
| Cliques of five | 4 | 1,940 |

Graphs with the same two counts differ by a factor of up to four, because the cost depends on whether they have a dense part. So no charge by counts works:

- One that covers chains and meshes refuses ordinary social graphs at under a third of what fits.
- One for the accounts in excess of the edges refuses nothing wrongly, but covers only pairs.

A charge by sampled degrees (2db5aab2) covered pairs and chains, but not meshes or random trees, and refused loads that fit. It was [undone](initial-load-admission.md).

**Fix.** With the compact state, pairs, chains, trees and meshes peak within a factor of 1.4 of each other per account, so a charge by counts works. Each node keeps a HyperLogLog
sketch of the ids that it has saved in epoch 0. The controller merges them, and charges 230 bytes per account and half of the events' usual bytes, if that is more than all of those.
The greater of two separate charges came first; by a count it was 29% too low at eight edges per account. The same counts are checked against
the workers' capacity. The refusal takes the usual path through the view, which avoids the faults of the undone attempt.

**What remains.** A sketch is lost when its node restarts, and the controller learns of a batch only after it is saved.

**Test:** `memory::initial_load_of_pairs_completes_or_is_refused`.
