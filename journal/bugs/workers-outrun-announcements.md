# The latest epoch was unreadable after many seals without a quorum

**Found by** [an audit](../audit-groups.md), and reproduced by an independent model tester. **Reproduction:** `known/j33-recent-epoch-unavailable-without-quorum`.

**Cause.** Workers keep 364 epochs before their own progress. Without a metadata quorum, requested seals let them pass the last complete epoch by more than that.

**Fix.** Active workers start no epoch more than 64 after the last one that their node has announced. Candidates are exempt, because they must be able to pass a job that has stopped.

**Test:** `latest_epoch_stays_readable_after_many_seals_without_a_quorum`, which was an expected failure.

**Cost.** Each announcement wakes the node's workers; that was not measured. Seals beyond the limit are computed only once the quorum returns.
