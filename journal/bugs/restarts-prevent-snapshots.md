# A node that kept restarting prevented every snapshot

**Found by** an independent model tester, who restarted one spare every 8 s. No snapshot was committed in 250 s, so the log was never freed.

**Causes.** The loss of any host discarded the runs of all. A quick restart is never marked down, so the same host was chosen again.

**Fix.** A [merge repeats only the lost share](../snapshot-speed.md), and moves it after two restarts. Other rebuilds avoid a node that has reported a new incarnation within an hour.

**Tests:** `merge_continues_without_a_lost_host`, `merge_finishes_beside_a_host_that_keeps_restarting` and `rebuild_avoids_a_node_that_has_restarted_without_counting_as_down`.

**Open.** With a restart of a random node every 8 s, and a snapshot that is slowed to 200 s, none finished in 250 s: a restarted worker repeats its share.
Local reads made the shares of `merge_finishes_while_all_hosts_restart_in_turn` shorter than its hosts' uptime, so that expected failure now has a fifth of the rate. The bug is unchanged: at the full load, each host of a shard must stay up for about two minutes.
Dropping the rate limit after a second restart would pass that test, but only moves the threshold. The fix is durable runs with a manifest, and sweeps that resume at a cursor. Neither is built.
