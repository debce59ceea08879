# Requests that outlast their epochs

## Problem

The workers answer for an epoch until 364 later ones have started. A request at age 300 therefore has about 6 s, and one at the latest epoch 36 s.
Requests exceeded that in two ways: their client read slowly, or their own cost grew with the epoch's age.

## Options

| Option | Verdict |
|---|---|
| The workers keep their undo logs for as long as a request runs | Rejected by reasoning. The length of the history also bounds the tags of the packed lists, the reuse of local indexes and the time of an erasure, and a slow client would hold memory on every worker. |
| An export copy for every download | It has that memory cost too, and covers no changes |
| Move to a rebuild in mid-request | A cursor holds local indexes, which differ there, and the client would wait minutes |
| **The serving node reads at the workers' speed, into temporary files** | Chosen for exports and changes. The client's speed no longer matters. |
| **Remove the costs that grow with the age** | Chosen for queries |

So no request literally holds its epoch. One whose own work outlasts it still fails, and its retry uses a rebuild.

## Measurements

One node with two workers, 20 million edges, 50,000 events/s and a window of 100 epochs, at a load average of about 100. Milliseconds, the median of three requests, or one if it took over 3 s. Wall time on that machine is noisy, so only large factors count.

| Query | Latest epoch | Age 290, before | Age 290, after |
|---|---|---|---|
| 10,000 accounts | 105 | 6,288, or status 503 | 898 |
| A page of 10,000 accounts of a view | 57 | Status 503 | 109 |
| A group of 100,000 | 999 | Status 503 | 1,154 |
| A page of groups | 2 | 496 | 106 |
| Rank from two seeds | 104 | 699 | 984 |
| 10,000 members | 303 | 227 | 755 |
| One account, neighbors, seeds, communities, a path, a small group, default changes | 1 to 83 | 1 to 76 | 1 to 62 |
| Every changed rank, 13 MB | 285 | Status 202 | 3,870 |
| Export of results | 3,249 | 5,756 | 6,581 |
| Export of edges | 16,876 | Status 202 | Status 202 |

With 200,000 edges, no query took over 0.6 s at age 290. Rank and members have no change that concerns their age.

- **Ranks of many accounts** decoded one segment of the history per account and epoch. They are now requested in the order of their indexes, and a request is bounded by the segments that they span.
- **Changed ranks** got 202, because the 2 s wait for a shared read took the epoch past age 300. Without that wait they were cut off after 7 s, since a page had 56 rows. Pages now have that same bound by segments.

## The spool

A download runs at its client's speed until five checks, 100 ms apart, have found the client busy. So a short or a fast one touches no disk.
The rest goes to the same checksummed files as spilled batches, in the last class of the [disk budget](disk-budget.md). A download takes at most half of the spare space and 4 GiB, and beyond that
runs at its client's speed again. If other writers use up the spare space, its files are deleted and it fails, which happens before input would be refused.
An export's lease and the moves of an epoch are released once the workers have been read. That also ends the [wait of other large downloads](bugs/large-downloads-block-each-other.md).

Downloads of events are not spooled: they have no end that the workers bound, and hold no epoch.

## Expired mentions

A group's topics at epoch N need the mentions that have expired since. They came from the input log, at the cost of all input of as many epochs, and [possibly from the archive](bugs/group-query-needs-archive.md).

| Option | Verdict |
|---|---|
| Keep a window of the log on the disks | Rejected. The scan remains, and a long window would defeat the archive. |
| Keep expired mentions in the checkpoints | Rejected. It changes a stored format and the bound of an erasure. |
| **Keep them in memory while a view is defined** | Chosen. The log remains for the epochs before a restore. |

That holds 364 more epochs of mentions and of freed topics: 12% of the default window, by calculation. A cluster without views pays nothing.

## 507 before any work

The live job's memory is no bound, since an old epoch can have a smaller graph and an empty window, and a wrong refusal is permanent. So a rebuild compares a lower bound from its summary with its budget.
The growth of one node with one worker and one iteration of rank, in one run each:

| Graph | Edges | Accounts | Peak, MB | Afterwards, MB | Bound of 4 bytes per edge and 60 per account, MB |
|---|---|---|---|---|---|
| Clique | 16.0 million | 4,000 | 199 | 143 | 64 |
| Chain with 8 edges per account | 8.0 million | 1.0 million | 283 | 167 | 92 |
| Pairs | 1.5 million | 3.0 million | 323 | 216 | 186 |
| Standard | 10.0 million | 0.5 million | 291 | 89 | 70 |

A rebuild with more than that bound, but too little, still fails only once its memory is full.
