# Lagging replicas never leave a slow disk whose node has no worker

**Finder:** an independent model tester of the core.

**Symptom:** with syncs of 600 ms on a storage node, or on a node whose worker had failed over, `redundancy` was `full` in at most 15 of 170 samples.

**Cause:** replicas left a slow disk only if its node was `slow`, and a node that delays no epoch never gets that state.

**Fix:** a lagging replica also leaves a disk that has been slow for 20 s without interruption. The delay keeps a short lag from copying logs.
No replica moves to an avoided disk for the sake of its zone or its worker.

**Test:** `slow_disks::lagging_replicas_leave_a_disk_that_stays_slow_on_a_node_that_is_up` kept all 4 replicas without the fix.
The tester's script passed 3 of 3 runs in both variants, and its control passed.

**Follow-up:** a tester of the fix saw the replicas return every 80 to 90 s, because an emptied disk has no syncs and reads as fast. The avoidance now
doubles with each relapse, as a straggler's does. `each_relapse_of_a_slow_disk_doubles_the_time_until_replicas_return` shows it.

**Cost:** the copies of those logs. A disk that stays slow is still tried again, in the end once an hour.

An emptied disk now [stays slow](emptied-slow-disk-counts-as-fast.md) while its probes are, so only one that is slow under load alone is tried again.

An independent model tester of the probe found that an emptied disk kept its former sync time, and so stayed empty after it had recovered to the speed of other slow disks.
It now reports the probe's time (`idle_disk_stays_slow_until_a_sync_is_fast`).
