# The `view` file was trusted more than the log

**Found by** an independent model tester of the fixes in `mixed-histories.md`.

**Reproductions:** the tester's `corrupt-view-moves-only-copy-away` (a regression that no release had) and `former-history-view-file` (also in 0.2.0).

## Symptoms and cause

- The first node of a growing cluster restarted with a corrupt `view` file. It fell back to the initial view, took the joined nodes as proof that its
  disk was old, and moved the only copy of the logs to `outdated-*/`.
- The file named no history. One from a former history with a higher version displaced the cluster's view, so the node pruned acknowledged input and
  accepted the former tokens.

## Fix

A sole voter counts as outdated or diverged only if its log lacks the peer's join, including the entries that it has yet to apply.

The file stores the history id, and is ignored if `history-id` holds another. A joining node adds the id when it adopts one. Without a readable
`history-id`, the node takes the view's id, so that it cannot carry that view into another history.

## Tests

`sole_voter_without_a_view_file_keeps_a_log_that_has_the_joins` and `view_file_of_a_former_history_is_ignored`.

## Cost and limits

The file's version is 5; versions 3 and 4 are read. Those name no history, so a former history's file that 0.1.0 or 0.2.0 wrote is still accepted.
