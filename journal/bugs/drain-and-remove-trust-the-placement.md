# Drain and remove trusted the planned placement

**Found by** independent model testers of the log and of the design review's leads. **Covers** `leads/rolling-replacement-loses-partition`,
`log/drained-node-holds-only-log-copy`, `leads/leaderless-voter-is-drained`, `log/two-empty-disks-drop-acknowledged-input`,
`known/j03-remove-beside-restored-image` and `log/drain-hangs-beside-down-member`.

## How it showed

Replacing three machines in turn, each drained first, lost a partition without any fault or error. A removal, or a join at a member's
address, beside an old or empty disk dropped an acknowledged batch and changed a complete epoch. On four members with one down, a drain
never ended.

## Cause

The HTTP server derived `drained` from the view, which names the desired replicas, with a special case for three members. The controller
removed any stopped node. Both took a partition without a report for one without members. A removal then exempted the node from the restart
rule, which is the only protection against an old disk.

## Fix

`controller/departures.rs` decides both from reports. A group's log is safe without a node if its leader reports a quorum of other healthy
voters in their running incarnations, or if the other one of two voters is current. Replicas without a leader report their voters and whether
they are current. Otherwise the removal gets 503 while the group can still heal, and `confirmation_required` if it cannot.
`--accept-data-loss` overrides both. Without a metadata leader, the replica that may lack entries refuses by itself.

A drain also does not count other draining nodes, so two of three nodes are never both "drained". A drained node can be removed while it runs.

## Considered and rejected

The design review proposed to count a removed voter as blank in the restart rule. That stops the group in `two-empty-disks`, but only after
the removal has succeeded, does nothing for an old disk, and leaves no way to continue from the intact replica. With the check at the
removal, "removed" implies "replicated, or loss accepted", and the view needs no new field.

## Tests

`controller::tests::departures`, `service::tests::removals`, and `removal_beside_a_restarted_node_requires_confirmation` with real processes.

## Cost

Reports have new fields. Removing a dead node after a reboot of a survivor needs the new option, although the disks are usually fine: the
cluster cannot tell. A group that has lost two replicas for good still needs a backup.
