# Taking queries off the metadata leader

## Problem

At 1,000 point queries a second the leader used 91% to 100% of its core, and every commit and announcement passes
through it. Without queries it handles 270 packets a second. Each node could have four reads in flight, so reads rarely
shared one, and each cost six packets: a request, a reply, and a heartbeat to each follower with its response. At 0.15 ms
per packet that is 90%.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Pace the leader's rounds | A round has up to 28 packets, so 10% of a core allows one every 40 ms |
| Leases | Need bounded clock rates, which a suspended virtual machine breaks |
| Wait for a partition's last sealed epoch | Adds the freshness to every query |
| Ask both followers for their last entry | Loads both, and every commit needs one of them |
| **One follower merges the reads and sends its term** | One more hop and up to 5 ms. The two are a quorum, so a round is two packets. |

## Result

400 Control services in virtual time, at 1 ms per hop:

| Queries per second | Leader's packets per second | Longest read |
|---|---|---|
| 0 | 269 | |
| 1,000 | 696 | 12 ms |
| 5,000 | 785 | 12 ms |

With 40 local processes and 1,000 queries a second, three runs, the leader made 830 to 880 socket calls a second, the
relay 1,510 to 1,660 and the other follower 220. The earlier code was not run in that setup. The relay's load still grows
with the queries, until its children's windows are full, but no commit waits for it.

## The leader's other costs

A development build on a busy machine took a median of 2 ms per planning step for 400 nodes and 9 ms for 1,000, five
times a second. A status took 0.9 and 3.9 ms. Neither was changed. The leader also relayed seals, because it had the lowest
id of its branch; it no longer does. An offer reaches a subscriber's node in one hop, one Raft round and up to three hops.
