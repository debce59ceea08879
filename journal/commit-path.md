# The path before and after the rounds

## Problem

On 15 machines a hop takes 3 to 13 ms, because each machine's packets pass one user-space thread. The first trace had 30 to 160 ms from the seal to the input, and 10 ms from the summary to its announcement.

| Step | Serial hops before | Now |
|---|---|---|
| The client sends to the partition's leader | 1 | 1 |
| With tokens, a quorum read confirms the batch's token | 4 | 4 |
| The timer's seal commits in partition 0, and is announced | 3 | 2, if a worker reads a follower of partition 0 |
| The seal commits, and reaches a worker beside the leader; beside a follower | 2; 3 | 2; 1 |
| The summary is offered, committed, announced and sent to the subscriber | 5 | 5 |

**Wrong guess:** that the commit in partition 0 adds to freshness. The other partitions accept events until the announcement arrives, so it delays only partition 0's events, one in 28. It stays, with its guarantees for deposed leaders.
Leaders already sent their appends before their own sync, and `gyre bench` already sent to the leaders.

## Followers commit seals themselves

The leader reports its sync of a seal to each follower that feeds a worker. The two are a quorum, so the follower commits after its own sync, and reads its own replica. The read at the leader remains as the fallback.

- The follower must still be in the entry's term. It could otherwise have got the entry from a later leader, as in Figure 8 of the Raft paper.
- A leader that loses its disk relies on the follower's answer to its probe, which can precede a delayed append. That answer therefore voids all earlier notices.
- A linearizable read on the leader waits for the last reported entry, because the third replica can confirm the leadership without it.

The simulator ran 15 nodes with 28 partitions, hops of 6 ms and syncs of 1 ms. Cells are the medians of three seeds, in milliseconds.

| | Before | After |
|---|---|---|
| From the timer until the mean partition ends the epoch | 17, 16, 16 | 13, 14, 14 |
| From then until the last worker beside a follower has its input | 52, 56, 39 | 42, 38, 33 |
| Freshness | 426, 445, 421 | 436, 435, 427 |

Freshness shows no gain there: the copy beside the leaders is usually first, and the delays' tail dominates. It costs a message per seal, and a second announcement. Its gain at full size was not isolated.

## Where the leaders run

A leader takes 4 MB/s of JSON per partition and sends 2 MB/s of appends. All leaders ran beside the primaries, where they used a quarter of each tunnel, and moved with every swap of the primaries.

| Option | Result |
|---|---|
| Beside the primaries | The machines that should finish first carry the whole log |
| Beside the other copies | At full size, a slow machine gave its twin the input after 130 to 200 ms instead of 30, and acknowledgements had a p99 of 400 to 600 ms |
| **Half on each, and none on a machine that is 35% busier than its twin** | Chosen. It also spreads the work of a snapshot. |

**Wrong guess:** that the second would win by 10%. Both copies wait for the leader, so the slow machines cannot hide there. The third has a test of its decisions, and no measurement by itself; it may have made [overload worse](time-table-0.5.0.md#against-040).
A client stays on its node when a leader moves, and its batches are then forwarded.

## Syncs per commit

An append of 24 KiB goes to its segment, so a commit took a sync per replica and one of the write-ahead log. During the first checkpoints after a load, the log threads of five machines spent a quarter of their time
in polls of 25 to 300 ms, many while cores were free. Other polls, which flush at most one segment, took up to 27 ms.

Three local nodes took 214,000 events/s in four partitions. Each pair ran side by side, twice.

| Batch interval; least direct append | Disk bytes per event | Log threads, ns per event | Writes per second | Acknowledgement p50, ms |
|---|---|---|---|---|
| 20 ms; 24 KiB | 142, 140 | 1,136, 1,227 | 646, 607 | 9.0, 9.2 |
| 20 ms; 128 KiB | 151, 145 | 1,132, 1,233 | 626, 606 | 7.4, 8.2 |
| 35 ms; 24 KiB | 81, 82 | 1,240, 1,185 | 751, 771 | 11.7, 11.1 |
| 35 ms; 128 KiB | 142, 147 | 938, 943 | 440, 467 | 10.0, 9.7 |

A fixed higher limit would thus cost 60 disk bytes per event on every disk. The limit instead rises to 512 KiB for 30 s after two stalls of 40 ms. Its effect on those machines' stalls is unmeasured.

## Messages outside the rounds

Fifteen local nodes had 28 partitions and producers, 1,000 queries/s, 100 subscribers, no tokens, and a delay of 5 ms per packet.

| Kind | Messages per second | On the busiest node with workers |
|---|---|---|
| Appends; their acknowledgements, in 4,100 writes together | 2,991; 2,988 | 434; 325 |
| Queries to workers; their replies | 1,242; 1,242 | 153; 108 |
| Reads of `latest`; their replies | 932; 922 | 67; 0 |
| Heartbeats that confirm those reads; their responses | 602; 611 | 0; 306 |
| Feeds, announcements, reports and summaries | 850 | About 170 |

**Wrong guess:** that these are most of a machine's 4,700 writes a second. Rounds are three quarters. At full size an append nearly fills a packet, so sending less often to the third replica would save little.

| Option | Result |
|---|---|
| One confirmation in flight instead of four (`3538db6c`) | A follower sent 88 responses a second instead of 306, but a query took 38 ms instead of 30, on a busier machine. With tokens every batch would wait longer too. Reverted. |
| A lease for tokens | Not built. It saves four hops, and two more of the producer's wait for its receipt, but [fails if a clock stops](bugs/revoked-token-takes-effect.md). |
| Followers announce the summaries | Not built. It saves one hop of about 3 ms, and moves 14 writes from an idle machine to busy ones. |

## Bursts

Checkpoints already travel in paced reads of 48 KiB. A log's copy left in appends of 512 KiB, or 5 ms of a tunnel, and now in 128 KiB. Smaller ones would cost the learner too many syncs. The gain during a repair was not measured.

The scrub's read pattern took 0.1 ms per step on a cold file and at most 1.4 ms, because the kernel reads ahead. An explicit prefetch gained nothing.
