# Conflicts between the manual, the contract and the code

A model listed 21 conflicts between the brief, the contract and the manual. Where the product breaks a promise, the promise stays and links to the
[known issues](../README.md#known-issues). Where the contract only lacks a deliberate limit, the manual stands.

"Run" means that three nodes of `gyre up` showed it. A name means that the code was read, and "documents" that only those were compared.

| | Conflict | Decision | Checked by |
|---|---|---|---|
| X1 | Confined recovery | Promise 6 has no exception. Short disks are a known issue. Losing every copy of a checkpoint takes a second fault, which is beyond the model. | `has_discarded`, `HOLDER_RETURN_TIMEOUT` |
| X2 | Promises 7 and 8 | Added. Input that exceeds a worker's memory or capacity is a known issue. | `graph/resolve.rs` |
| X3 | Loss of input | The guarantee stays, and a second history is a known issue. A removal that may lose input now needs `--accept-data-loss`. | Documents |
| X4 | Answerable history | The manual stands: a rebuild needs memory, and changes need the epoch before. Rebuilds that fail for good are known issues. | Run, for the 410 of changes |
| X5 | Summaries after pruning | The manual stands: they outlast a deployment, but not a prune. | Run |
| X6 | Recent epochs | The manual says 301 throughout, and keeps 429 for readers. | Run: age 300 gets 200, and 301 gets 202 |
| X7 | Pins | The manual stands: 16, in memory if they fit. | Run: the 17th gets 400 |
| X8 | `verify` | It checks built-in results with any binary, an extension's with its own, and no pruned log. `deploy.md` and the runbook now say so. | Run, for pruning; `verify/mod.rs` |
| X9 | Provisional labels | The manual stands: an estimate has no iteration while no loop that feeds it is running, and subscriptions sample. | `upstream_iteration` |
| X10 | Rank error | The manual's measured 8.5% stands. The contract's 1.5% does not hold for every graph. | Documents |
| X11 | Rescale | The manual stands: `rank` keeps its scale, but is rounded anew. | Documents |
| X12 | Pinned scale | The manual stands: halving prevents an overflow. | Run: 2^44 with 20,000 seeds gives 2^43 |
| X13 | Anonymous order | The manual stands: concurrent requests have no order. A node keeps its partition across restarts. | `Clients::new` |
| X14 | Retries | The manual stands: only temporary producers are evicted, and a retry is compared by its events. | Run, for the retry; `partition/producers.rs` |
| X15 | Two machines | Promise 1 stays. The manual says that a single node has one copy, and that `gyre up` has one disk. | Documents |
| X16 | TLS | The manual stands: `--insecure` is an explicit choice. | `init/mod.rs` |
| X17 | Revocation and status | A cut-off node's stale reads are a known issue. `api.md` now mentions a node's first 5 s. | `CONFIRMATION_TIMEOUT`; documents for revocation |
| X18 | Restart with other settings | The manual stands: settings that the node has never run are an error, and former ones let a command line outlast a deployment. | Run, for the error |
| X19 | Two copies | `fault-tolerance.md` was wrong, and now gives the wait of 200 ms to 30 s for a large batch. | `needs_substitutes` |
| X20 | Stalls and memory | The manual stands, and links to the known issues. The changelog of 0.2.0 overstated both fixes. | Documents |
| X21 | Freshness and scale | The overload at a rescale is a known issue. The README says that 1,000 machines were never run. | Documents |

## Omissions

| Statement | Where | Checked by |
|---|---|---|
| The restriction on serde attributes covers checkpointed state, except in `window` and `reduce` | `jobs.md` | `state_codec.rs` and its callers |
| A readable row has at most 64 MiB | `jobs.md`, already | `MAX_ROW_BYTES` |
| A backup's manifest holds the partitioning secret | `backups.md` | `Manifest::cluster` |
| An epoch that a backup holds as incomplete gets the restore's time | `backups.md` | `SealTimes` |
| A producer of 0.2.0 resumes only an unchanged regular file | `command-line.md` | `Upload::has_cursors` |

## After 0.4.0

A model listed the conflicts again for release 0.4.0, and added X22 to X30. Each was compared with the pages and the code of `028c48dd` and its next commits; none was run again.
The contract is not part of the manual, so a row about it says which one the program follows.

| | Conflict | State |
|---|---|---|
| X1 | Promise 6 is unconditional, but all workers could roll back | Fixed in the program: [no checkpoint is skipped](end-of-checkpoint-skipping.md), and a running copy writes a [full one](full-checkpoints.md). Only a checkpoint that is lost on all holders, with its worker, remains, which is beyond the model. |
| X2 | Promise 7, and input that stops the job | Narrowed by the [overflow](memory-overflow.md). Input that fits neither in memory nor on the disk, and `enter_at`, are known issues, to which the promises link. |
| X3 | No wrong result beyond the model, and no loss without both disks | The page was wrong. It now names old disks, `--accept-data-loss` and a second activation, and says that complete epochs go with the input. |
| X4 | Every epoch answers every query | The first sentence now names the rebuild's memory and the job's binary. The table has the 410 for changes. |
| X5 | The contract keeps summaries for good | Unchanged: they outlast a deployment, and the program follows the manual after a prune. |
| X6 | The contract answers the last 300 epochs at once | Unchanged: a change of the job replaces the workers that had them. |
| X7 | The contract keeps a pinned epoch ready | Unchanged: only if it fits. |
| X10 | The contract bounds the rank's error at 1.5% | Unchanged: the README and the manual both give 8.5% for a bad graph. The bound holds with a pinned scale. |
| X11 | The contract's rescale leaves `rank` alone | Unchanged: every share is rounded anew. |
| X13 | The order of anonymous batches | Unchanged: concurrent requests have none. |
| X16 | The contract requires TLS | Unchanged: `--insecure` is an explicit choice. |
| X22 | When a deletion can be erased | The manual agrees with `compute_erasure_bound`: 728 epochs free the handle, and the work waits for them. With a window above 600, the program needs up to 128 more pruned epochs than the contract. |
| X23 | "A day" or "at once" in the changelog of 0.4.0 | That entry overstates it. The manual has the bound, and the wait for `max_age` is a known issue. |
| X24 | Two nodes or one disk for a commit | The control plane's page now has the exception. |
| X25 | A failure aborts an erasure's deployment | Fixed in the program: [an erasure has none](erasure-without-deployment.md). "A failed node" is now "one failure", since repeated ones abort a deployment. |
| X26 | The runbook calls input safe beside `input_lost` | It now excepts that reason. |
| X27 | 503 after four seconds, "not ten" | Fixed in the program: a queued query times out too (`269b02c0`). |
| X28 | A job's failure stops no node | The page now says that of a panic, and links to the crashes that end nodes. |
| X29 | The charge for `delete_account` | Both sentences went with that charge (`af529f88`). |
| X30 | `xz` | Only the tests need it, to unpack the stored clusters. The page on development now says so. |

Release 0.4.0 called nine undetected errors "assumptions", outside its known issues, although each can lose data or give a wrong answer.
They are now the first table of the [known issues](../docs/known-issues.md#undetected-errors), with their effects. The restart beside a down member was already back on that page.
