# Restarting a Raft replica whose disk may be old

## Problem

Raft loses committed entries if a replica forgets an acknowledgement or a vote, and a node cannot see
that its disk is an old image. The test `old_or_empty_disk_does_not_vote` shows it: with the rule
switched off, the two remaining replicas accept input without the acknowledged batch.

## Options

| Option | Outcome |
|---|---|
| A new replica id for an empty disk | Does not cover an old disk, which still has its id |
| Rejoin as a learner after every restart | Needs a live majority, so a whole-cluster restart deadlocks |
| Hear from both other members and catch up before voting (the starting design) | Catching up needs a leader, and after a whole-cluster restart there is none |
| Hear from the leader only | Unsafe: the third member may have been elected with the forgotten vote |
| **Hear from all members, then vote as if holding the best reported log** | Chosen |

The chosen rule separates voting from having the data. The replica with the best log satisfies
everybody's floor, so a group in which all replicas restarted elects it.

It also made **new replica ids unnecessary**. An empty disk is an old disk from the cluster's creation,
and a corrupt write-ahead log is cut short, which makes it an old one. One mechanism, which runs at every start, covers all
three, so it is exercised constantly instead of only in rare faults.

The price is availability: while one member is down, a second that restarts stays out, even with an
intact disk. No rule can avoid that without trusting the disk. A new learner is exempt: it needs
only a leader that has just confirmed its quorum, or a dead member could never be replaced.

## Pitfalls found while reasoning, before any test

- A floor taken from a peer's unsynced tail can become unreachable if that peer crashes. Replicas keep
  probing and use each peer's lowest answer.
- A learner can have a longer uncommitted log than every voter, so only voters set the floor.
- A node that had deleted all its replicas looked like a new node, and would have recreated the initial
  ones. Three such nodes could have formed an empty second group. "New" now means that the write-ahead
  log has no checkpoint.
- A new leader can inherit the entry that removes it, after which `raft` 0.7 panics on a missing
  progress record. It resigns first.

## Elections

`raft` draws election timeouts from the thread's random generator, so its timer is disabled and voters
campaign in a fixed order. Time from the fault until a batch is acknowledged, in virtual time with 1 to
2 ms links and an 800 ms timeout: 81 ms after a killed process, because the closed connection expires
the timer, and 910 to 912 ms after power loss, a pause, or a one-way partition in either direction.
A leader that cannot receive tells its followers that it resigns; otherwise they would start their
timeout only after its own had passed.

## What failed

### Discarding a corrupt replica lost data

The first version treated a corrupt archive as an empty disk: drop the replica and copy it again. That
reused the one mechanism and needed no code. After the schedules learned to corrupt segments, 1 of 3,000
(seed 10773 at commit 05424dd) changed a sealed epoch. A bit had flipped in an old block on node 1. Node
2 was down, node 0 lost its disk, and then node 1 found the old bit flip and discarded its replica,
including the only copy of the last 50 entries. Strictly that is two bad disks, but the data was intact
until the system itself threw it away, and it then carried on instead of stopping. Two changes:

- A replica now rewrites just the damaged segment from its peers and keeps everything else. That is also
  at most 64 MiB of traffic instead of the whole history.
- The check for a majority of empty disks looked at terms, and the discarded replica had kept its term.
  It now looks at logs, and a floor never drops below an entry that any member has reported as committed.

The second change broke about half of all new clusters. A founder kept a peer's first, blank position as
that peer's lowest answer, counted two blank voters once the others had committed, and never joined. The
log's own tests started all founders at the same instant and passed; the whole-system simulator failed
without any fault. A blank answer is now replaced by later ones, and a test staggers the starts.

### A cut link stalled a partition

The log's own 2,000 fault schedules passed at the first attempt, and still missed a permanent stall that
the whole-system simulator found in 1 of 600 seeds. With only the link between nodes 0 and 1 cut, node 1
kept leading with follower 2, and the worker on node 0 never got input. My schedules healed all links
before checking liveness. Raft is content with any quorum; the worker is not.

The fix, a follower that challenges such a leader, needed three attempts:

1. The challenge never won in the directed test. The likely cause: ticks and seals have commensurate
   periods, so an append turned the pre-candidate back into a follower before the pre-vote returned.
   Ignoring appends for one tick fixed that test.
2. That broke another, which had no leader one second after the challenge. Ignoring appends leaves the
   challenger's log behind, so it can depose the leader and then lose the vote.
3. A replica that rejects a candidate for its log now campaigns at once. Both tests pass.

Refusing to follow the unreachable leader would have been simpler, but it stops the partition whenever
the challenge cannot succeed.
