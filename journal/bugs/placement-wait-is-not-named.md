# A replica's wait for its placement was not named

**Found by** an independent model tester.

**Symptom and cause.** A log replica that had every answer but no placement logged `awaited_nodes=[]`, and asked to start those nodes. One message covered every wait, and no report held the cause.

**Fix.** The log has one message each for missing answers, a missing placement and too few intact logs. `GroupStatus::is_awaiting_placement` is reported, and `blocked_on` names
the wait with or without a metadata leader. That costs a byte per leaderless replica in a report.

**Tests:** `old_disk_does_not_undo_a_move_before_it_learns_the_placement`, `status_names_the_replicas_that_wait_for_their_placement` and
`status_without_a_quorum_names_a_log_replica_that_waits_for_its_placement`.
