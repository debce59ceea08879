# One of three nodes stores every worker's checkpoints (open)

**Found by** an independent model tester of the disks, as a refusal of input after `deploy --job` on short disks, although a prune had succeeded.

**Wrong guess:** that both generations' checkpoints stay in the disk budget's peak, as [an erasure's did](erasure-refuses-input.md). `record_checkpoints` resets the peak when a worker's store is dropped, and the metrics agree.
Three nodes had 560 MiB each, and reserved 235 MiB for a snapshot. Cells are MiB by node, from one run.

| | `gyre_checkpoint_stored_bytes` | `gyre_disk_usable_bytes` |
|---|---|---|
| After the prune, before the candidate's checkpoints | 99, 66, 33 | 0, 30, 63 |
| Until 30 s after the takeover | 132, 132, 132 | 0, 0, 0 |
| Within 6 s of that | 33, 66, 99 | 63, 30, 0 |

**Causes.**

- The replaced generation answers its epochs for 30 s, and keeps its checkpoints meanwhile. That is intended.
- One node stores the checkpoints of all three workers, with or without a deployment. It still refused input 400 s after the deployment, whereas an even share would leave 30 MiB on each.
  `place_on_neighbors` gives each second copy to the other node that has the fewest so far: node 1, node 0, and node 0 again. The deployment's placement was as uneven; its cause was not traced.

The control without a deployment had its batch accepted just after the snapshot's commit, and then also reported that node 0 refuses input.

**No fix was tried.** The initial view is part of the disk format, so the controller would have to move the copy.

**Test.** `three_nodes_with_one_worker_each_store_equal_numbers_of_checkpoints`, in `gyre-control`, is expected to fail.
