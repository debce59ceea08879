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
| In the open epoch of the request, stored as `rank.scale_epoch` | Failed. The workers, the reference and an extension's replay all get it with the settings. But a candidate skips to its first exact epoch, and chose `P` there. Refusing seed events did not suffice: a batch in preparation had passed the check, and under the stepwise rule edges change `P` too. `gyre verify` then failed. |
| In a distant epoch, with no hysteresis until then | Rejected. It is exact by construction, but changes the rule for hours, or forever with manual seals. |
| In the epoch of the request, with the candidate computing every later epoch | Rejected. It forbids the second pass, without which a large graph may never catch up. |
| In the epoch at which the candidate resumes, written into `rank.scale_epoch` | Chosen. |

The controller knows no setting of a job, so the request names the line of the job file to raise (`StateReset`). Every reader of that file, such as `GET /v1/job`, a backup or
a later version, then has the final value. A separate field would have needed a change in each of them.

Between that epoch and the takeover, the summaries are the predecessor's, so nothing records the new `P`. Workers that would resume there take the version's first summary instead.
Until that exists, a prune and a deployment of another layout are postponed. The built-in job therefore accepts seed events during a switch.

**An extension with snapshots** also needs `P` in the window before the takeover. It assumes the first summary's value, and fails with a message if the totals show that `P` may have
differed. So its seed events stay refused until that summary exists, they are checked again after their preparation, and it cannot switch to the stepwise rule.
**One race remains:** a batch that passes the second check just before the request, is saved after `scale_epoch` and within one window of the takeover, and crosses a power of two.
The rebuilds of that window then fail, and so does a recomputation that starts there. None answers wrongly.
