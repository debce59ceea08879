# Long-running clients

**Problem.** Five scripts of independent model testers showed alerts that ended without an error: see [the bugs](bugs/alerts-stop-silently.md).
The options below were compared by reasoning. Only the chosen ones were built.

## Following the membership

| Option | Verdict |
|---|---|
| Each command discovers again and restarts its work, as the Kafka bridge did | One loop per command, and `send -` would have to reopen its producer. Deleted. |
| Replace the client's list of URLs | Open streams and probes hold indexes, which would then name other nodes |
| Discover only after a failure | An idle `send -` would know no current member by then |
| A list that only grows, whose nodes are active or not, and a task that polls the status | Chosen for Rust |

The task asks every 3 s, plus 30 ms per node, so a client reads at most about 33 rows of the status per second at any cluster size. It ignores a status without a quorum.
If no member answers, it asks the URLs that the user gave, and accepts another history from those: a pinned command then stops with that error, instead of retrying dead addresses.

Python has no permanent thread, because programs fork with a client. A request or a heartbeat starts the refresh. It keeps the given URLs, and uses a reported
address only if its probe has the cluster's history id, so tunnels need no option. An idle Python client learns nothing; it needs one given or known node that remains.

## A receiver's outage

| Option | Verdict |
|---|---|
| Retry the 507 of the rebuild | It never ends without more memory |
| A queue in memory | A restart during the outage loses it, and large epochs do not fit |
| One file per epoch with changes, beside the position | Chosen |

A file's name has the range of epochs that it covers. A restart keeps only the files that continue the position without a gap, so editing or deleting either loses no epoch silently.
The cost is two more syncs per epoch with changes, before its request. That was not timed. The spool stops at half of the free space, and the sink then depends on a rebuild as before.

In one run on the demo, the sink was ended 80 times at random, mostly by `SIGKILL`, with its receiver down half of the time. The 155 posted epochs equaled a live subscription's, with two immediate repeats. No power loss was tested.

`kafka-sink` uses the same spool, but only as a cache in a temporary directory, because its position is in Kafka. It starts one after a second without a commit and with 20 epochs pending, and deletes it once it has caught up.
An always-on spool would add syncs to every epoch, and need a writable directory. A `SIGKILL` during an outage leaves the directory behind.

**Limits.** A sink that is itself stopped, or that downloads one epoch, for longer than 300 epochs still needs a rebuild. It exits with the 507 if none fits.

## Large epochs

A timeout on progress alone would still need the epoch in memory, and fail at a receiver's limit on the body. Parts have a fixed bound instead. Sorting them, as small epochs are sorted so that a key has
one body, would need an external sort. Their keys hold a digest of the spooled rows instead, which a restart reads again unchanged.

## Existing groups

Starting the sink before the view would have fixed only the guide. `from_empty=true` exposes what the feed already computes for a deployment's first epoch. The sink uses it for
the groups at its first run, and for an epoch whose predecessor is pruned. A reset by default in that case was rejected: a new subscriber of an idle cluster would download all results.

## A bare `Last-Event-ID`

It stays open. The contract makes an event's id its epoch, and lets that id resume a subscription. Two new clusters therefore get the same bytes from their own subscriber and from the other's, and must accept the former.

| Option | Verdict |
|---|---|
| `EPOCH@HISTORY` in every cluster | The only complete fix, and one line. It changes the contract, and breaks each reader that parses the id. |
| A second block with only `id: EPOCH@HISTORY` after each event | `EventSource` would return it. Other parsers dispatch an empty event or fail on the id, and a reader that sends the number stays exposed. |
| A redirect to a URL with the history | `curl` and `httpx` do not follow it by default |
