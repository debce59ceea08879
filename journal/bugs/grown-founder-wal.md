# The first node of a grown cluster refused to repair its write-ahead log

**Found by** an independent model tester of the log. **Reproduction:** `log/grown-founder-rejects-corrupt-wal`.

With both files corrupt, node 0 exited with "no other replica; restore a backup", although two healthy replicas existed. Without a checkpoint, the only
membership at hand is the initial one, and its single voter was taken as proof that no other copy exists.

## Fix

If the node's stored view has another member, a damaged sole voter is replaced with an empty replica. That cannot start alone, also after another restart,
so it either gets the log from a group that has grown, or waits. Its segments stay until it has caught up. A node without other members still exits and names
the file. A replica that is catching up likewise postpones the judgment of a damaged segment, because its membership may be from before the growth.

## Test and cost

`first_member_without_a_write_ahead_log_starts_only_if_its_group_has_grown`. If the only copy is damaged between a join and the end of the copying, the node
warns and waits instead of exiting.
