# A retention shorter than an extension's window refused every change of the job

An independent model tester of the fixes in `resumed-units.md` found this regression (`review-recompute/short-retention-refuses-deployments`).

- **Symptom:** with `retention.max_age` below the window of `bot-ring`, `gyre deploy --job` always got 400. The only remedies were an irreversible pin of
  `units_per_seed`, or a whole window without pruning, which a failed job never completes.
- **Cause:** the check assumes that every window holds ranks, whose `units_per_seed` is pruned with the summaries.
- **Partial fix:** `--accept-snapshot` declares that the results depend on no rank of an earlier epoch, and skips that check. The error names the option.
- **Test:** `rank_units::pruned_window_without_ranks_is_deployed_with_accept_snapshot`.

The [complete fix](pruned-rescales.md) keeps the summaries of the window and replaces that check, and `pruned_window_without_ranks_is_deployed_by_default` passes.
