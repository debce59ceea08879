# An event of a staged binary stopped the active job

**Found by** the work on [upgrades](../upgrades.md), and shown on real processes by an independent model tester of deployments
(`deploy/known-j18-newer-event-type`).

**How it showed.** All nodes ran a new binary with `--upgrade`, before its deployment. An event of a kind that only the new binary has got 200. Back on
the old binary, the job failed on that event for good.

**Cause.** While no live node had the active binary, a node validated events with its own type, so that input was still accepted. A node without a
confirmed view did the same.

**Fix.** Only a node with the active binary validates a job's own events. Without one, a batch gets 503 `refused`.

**Test.** `events_are_refused_while_no_node_has_the_active_event_type`, which got 200 before.

**Cost.** Such a job refuses input from the stop of the last node of the active binary until the takeover, for example during `up --upgrade` of a stopped cluster.
