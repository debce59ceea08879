# Replacing the job's binary

## The problem

A team that changes its rules weekly needed a new cluster for each change, and lost its history and epoch numbers.
[Deployments](deployments.md) could change settings only, because the start of a node, its HTTP layer and the decoding of
summaries all assumed one executable. Nodes must not send each other code.

## Where the new code runs

| Option | Verdict |
|---|---|
| Load jobs as libraries, or as child processes | A second ABI or transport on the path of every batch and query |
| Link every former version into the new binary | The user keeps old code compiling forever, including the code that panics |
| Stop all nodes, and recompute | Kept for a stopped `up`, but writes fail during the restart, and completions pause for a cold load |
| **Nodes report their build, and a job version names the builds that can run it** | Chosen. A node of any build holds logs, metadata and checkpoints. |

For the controller, a node of another build is simply no host. The candidate, failover, copies and memory relief
then needed one filter each. A worker also checks its own build, because the view can be older than the restart.

Every executable contains the built-in job, so any node can run that version. Moving from it to an extension therefore
moves no worker beforehand, and loses no epoch.

## What a node without the job can serve

| Need | Options | Chosen |
|---|---|---|
| Names in a stored summary | Put them in each payload, or take them from the epoch's job version | The version. Payloads stay comparable byte by byte with those of 0.1.0. |
| Queries of named results | Proxy the HTTP request, or forward only the four steps that need the key and value types | The steps. Subscriptions, the change feed, budgets and the choice of the source stay local and unchanged. It costs two more calls per lookup while builds are mixed. |
| Validation of events | Use the local type, both types, or the active job's | The active job's, on a node that has it. The local type would let a new event reach the old job and stop it. Both would refuse writes when the only new node fails. |

If no live node has the active binary, a node validates with its own type, so that writes continue. An event that passes just
before a takeover can still reach the new job, which is why a new type must accept whatever the old one did. The replay of the
candidate checks that for saved events only.

## Snapshots

A deployment's snapshot is written by the new binary, whose classifier may differ. Pruning used to verify a snapshot at the first
stored epoch. With weekly upgrades and a week of retention that epoch's binary is always gone, and the log would never shrink. It
now verifies at the first stored epoch of the active binary. Input that a former snapshot dropped cannot be known, so the
confirmation says so.

## What the tests found

- The status showed a restarted node's pid before its build was committed, and a prompt `deploy` was refused. The request now waits for it.
- A cluster of 0.1.0 has no stored build, so `--upgrade` with an equal identity was taken for the first job, and restored its
  checkpoints. The first guard relied on the stored view, which did not identify that release. It now uses the missing checksums.

## Measurements

One run on a busy 32-core machine (load average 113 to 130), in a development build: three nodes, 200,000 edges, about 35 batches a
second, and `up --upgrade` from the built-in job to an extension while the old `up` ran.

| Measure | Value |
|---|---|
| Command to the last restart | 15 s |
| Longest gap in completions | 0.69 s, at the first restart; otherwise at most 0.24 s |
| Refused batches | 0 of 932. Two attempts met a restarting node, and succeeded on another. |

The workers were still on the first new node 8 s later, because rebalancing waits for the former ones to retire.

## Not built

- A node's build is not compared with its type of events. Only the job's name is.
- The simulator's builds all have the same code, and differ in their settings. The forwarding is tested with real processes only.
