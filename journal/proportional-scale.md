# The proportional scale of rank

## Problem

Under the stepwise rule, each doubling of the graph changed every mass. [Shadows](background-rescale.md) spread that work over thousands of epochs, but at
2 billion edges they still saturated one rank group for four minutes: gaps reached 10.3 s, and 82 million events were refused. They also needed a second array of masses.

## Decision

`units_per_seed` is now `P × max(edge_count, 2^20) / 2^20`, and only the seeds change `P`. The forecast, the slices and the admission of shadows are deleted; `9e84a846` has them.
A shadow remains only for a prepared seed, so a plan has at most two sets, and the kernel no longer tests each account's slice. A stepwise version still
recomputes exactly, with a rescale in one epoch.

## Where the setting is stored

| Option | Outcome |
|---|---|
| A required field with a default | Rejected. An absent key means "stepwise" in a stored file, "proportional" in a new cluster's file, and "unchanged" in a restart or a deployment. |
| A marker in the summary | Rejected. The summary's JSON is fixed, and must equal the reference's. |
| An optional field, which stored files always have | Chosen. `from_stored_toml` completes the files of earlier releases. |

The job's identity lists `rank.scale` only if it is proportional, so stored identities stay equal without a migration. The change feed and the status read the rule from the
identity, because a job file can have a megabyte of parameters.

## Switching

A resumed job derives `P` from a stored summary. It cannot tell that summary's rule from its numbers: below 2^20 edges both rules give powers of two. It therefore gets the identity
of the version that computed the summary. If the rules differ, it chooses `P` as at epoch 0, and does not compare units.

| Where the choice is made | Outcome |
|---|---|
| In the candidate's first exact epoch, without storing that | Failed. A cluster that had lost its checkpoints recomputed from epoch 0, kept the `P` of an earlier seed count, and stopped at the first summary of the new version. `gyre verify` also had to take `P` from the cluster. |
| In the open epoch of the request, stored as `rank.scale_epoch` | Chosen. The workers, the reference and an extension's replay all get it with the settings. |

A candidate skips the epochs between that one and its first exact epoch, so it could miss a seed count that crosses a power of two. Seed events are therefore refused until the takeover.
**One race remains:** a seed batch that passes this check before the node learns of the deployment, and is appended after `scale_epoch`. If it also crosses a power of two, a later
recomputation from epoch 0 fails its comparison with the stored summaries. Pruning past the takeover ends that.
