# A relay of the control tree got a worker, and doubled the leader's messages

**Found by** the simulator's scale test, after an unrelated change of a message's length had changed its schedule.

**How it showed.** The metadata leader of 60 nodes handled 457 control messages per second, and about 320 with other seeds.

**Cause.** The fastest idle machines get the workers before epoch 0. A spare with a worker stops relaying, so its twelve children attached to the leader.

**Fix.** Inner nodes of the tree are no candidates. A failover may still use one.

**Test:** `fast_machine_that_relays_for_others_gets_no_worker`.

**Cost.** Up to one machine in twelve cannot be chosen for its speed.
