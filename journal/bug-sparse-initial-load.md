# An accepted initial load can exceed the memory (partly fixed)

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

Graphs with the same two counts differ by a factor of up to four, because the cost depends on whether they have a dense part.
A charge by counts that covers meshes would refuse ordinary social graphs at under a third of what fits.

**Fix.** Before a batch of the initial load is saved, the node of worker 0 merges samples of its accounts, their degrees and its edges. They bound from below the
edges in pairs, chains and small trees. Each costs 2,400 bytes, and each account 300. A batch that would take that node to 80% of its limit gets 503.

**Tests:** `memory::initial_load_of_pairs_is_refused_before_it_exceeds_the_memory`, and the same for a chain. Their nodes peaked at 190 and 204 of 256 MiB.
`epoch_that_does_not_fit_completes_once_a_node_is_added` now lowers the limit after its load, which would otherwise be refused.

**Cost.** Each such batch is hashed, and waits for one call of up to about 200 KB. Saving 10 million edges on one node took 4.4 to 5.0 s instead of 2.4 to 2.6 s, in three runs each on an overloaded machine. Many short chains
around one hub are charged too much, and unfollows in the load are not subtracted.

**Still open.** A mesh, small cliques, chains beside a much larger dense part, and a job with its own events are charged too little. The samples
are lost if that node restarts or worker 0 moves during the load, and a batch is admitted if the node does not answer in 5 s. An exact bound needs the cores of the
whole graph, which exist only after the seal. `known_issues::accepted_initial_load_fits_in_memory` loads a mesh, and is expected to fail.
