# What a deployment may assume about a job's snapshots

## Problems

1. **A false declaration.** A job declared a short window, and published a total over all time. A change of an unrelated parameter wrote a snapshot, started the candidate from it, and
   turned 42,372 rows into 0, published as complete. Pruning verifies its snapshot against a stored summary. A deployment did not, and after a change of the job it compares only the event count.
2. **A parameter in a global variable.** Two versions counted as keeping the same events if their functions had one address.
3. **Keys were any `Serialize` type.** A second serializer of 328 lines made equal keys equal, and each event was parsed 2 or 49 times to notice a hash order. A `Vec` of two elements from a `HashSet` passed half of the time.

## Checking the declaration

| Option | Outcome |
|---|---|
| Never use a snapshot when a user's job changes | Sound, but each change of a threshold replays the whole retained log |
| Rebuild a recent epoch under the running job's own declaration | It says nothing about the snapshot that the new version writes, whose function or window a parameter may have changed |
| **The running job reproduces its last summary from the candidate's snapshot** | Chosen. It is the rebuild that pruning already uses, at another epoch. |

The snapshot ends before the longer of the two windows, so that both versions can run from it. If the check fails, the candidate replays the retained log, which gives the right answer and not an error.
If input is pruned, that replay starts from the committed snapshot, which gets the same check. A difference there aborts the deployment, since no right answer can be computed.
If that check cannot run, as for lack of memory, the verification before the commit has to suffice: the deployment may be the remedy.

A new binary has no summary to reproduce. It replays the retained log, unless the operator passes `--accept-snapshot`.

**Cost:** one more rebuild of the window per change of a user's job, and a slower upgrade of a cluster with a long log. The built-in job is not checked.
**Limit:** a check is evidence about one epoch. A declaration that only the new parameters or later input make false passes it.

No check can close that gap over pruned input. Take two histories: in one, a user has had a tablet and then a phone, and in the other only the phone. Under the old job they have the same snapshot, and
can have the same summaries, but a job that counts devices has different results. So the cluster must refuse both or accept both, and `--accept-snapshot` is that choice.
Recording whether a snapshot has dropped any event would spare the option only where pruning has freed nothing; it was not built.

These are alternating runs of `deploy --job` with `last-page`, on one node with two workers, in the test profile on a busy machine. Each started from a snapshot.

| Input | Without the check, seconds | With it, seconds |
|---|---|---|
| 1,000 events | 2.1, 1.8, 1.3 | 1.8, 2.0, 1.5 |
| 1,000,000 events of 200,000 keys | 3.6, 3.1, 4.3 | 4.3, 3.8, 4.1 |

## Parameters

The plan was to add all parameter values to the function's id. But one binary with equal parameters always selects the same function, so the address then decides nothing.
Versions now keep the same events if their binary and their parameters are equal. That removed the request between nodes that compared addresses, and its cache.

**Cost,** only for a job with its own events: over pruned input, each change of a parameter needs `--accept-snapshot`. And no input is freed while an epoch with other parameters is retained.

## Keys

`SnapshotKey` is sealed, and covers the types whose compact encoding is canonical and injective. `Vec` is left out, because its type does not tell a sorted list from one in hash order.
Each event is parsed once. A snapshot stores lines and no keys, so those of earlier releases are read unchanged, which the stored clusters test.
