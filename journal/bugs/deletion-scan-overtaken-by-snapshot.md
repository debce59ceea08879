# A snapshot made the erasure count as overdue

**Found by** a model's run at full size. After the first prune, the status said that the pruned input could not be scanned for deletions, because epoch 0 had been pruned from the log.

**Cause.** The scan reads one page at a time, so the snapshot's commit deleted its input after minutes. The time of a failed scan counts as time of failure, and the report lasted until the next scan had ended.

**Fix.** A failure counts only while the first unscanned epoch is still that of the scan. A snapshot records the deletions that it replaces.

**Test:** `scan_whose_input_a_snapshot_has_replaced_is_not_overdue`. It covers the rule, and not the race.
