# Many idle nodes

## Problem

The metadata leader must stay under 40% of a core with 1,000 idle nodes, through a zone's restart, and no node's connections may grow with the cluster.
`benchmarks/time_idle_nodes.py` runs the nodes as processes with TLS, at 40 MB and 14 threads each, and asks for the status every second.

## Runs

Each is one run on a shared 32-core machine whose load average was 50 to 390. The figures are those of the busiest metadata replica; a peak is a mean over 5 s.

| Nodes, of which compute | Build | CPU, idle | Zone down, mean / peak | Restart, mean / peak | Time until `full` |
|---|---|---|---|---|---|
| 99, 10 | Before | 4% | 9% / 11% | 6% / 8% | Under 21 s |
| 402, 194 | Before | 6% | 15% / 27% | 9% / 22% | 72 s |
| 330, 14 | Released connections | 4% | 19% / 23% | 15% / 22% | Under 21 s |
| 330, 72 | The same | 4% | 7% / 15%, and the count of down nodes never equaled the zone's | 7% / 32% | About 160 s |
| 600, 72 | Also X25519 and P-256 | 5% | 18% / 26% | 11% / 30% | Not within 185 s |

In the last run a full build started beside the restart, and one node had over 1,000 sockets, presumably unfinished handshakes. The next section has the likely causes.

## 1,000 nodes

194 of them compute. Together they take about 10 cores when idle, and the machine was shared with builds.

| Run | Result |
|---|---|
| 1. Default priority | `gyre activate` timed out, at a load average of 1,000. The group of processes got one session's share of the scheduler. |
| 2. A higher priority for the group | Leader: 9% idle; 20% / **31%** with a zone down; 25% / **50%** in its restart. `full` after 44 s, through eight elections. |
| 3. Also the highest priority for the metadata replicas | The start collapsed: 248 nodes down, 107 GB resident, 2 GB on one node. Stopped. |
| 4. The same, with deltas in pongs | Collapsed too: 477 nodes down, 87 GB, 295 MB at most. 715,000 connections in 80 s. Stopped. |

The sums count the shared pages of the binary, about 30 MB, in each process. In the start of run 2, the replicas' threads ran for 3 s and waited for a core for 20 to 30 s.
A replica's 1,000 sockets were connections of all members, which it released within 40 s, and not unfinished handshakes as I had guessed.

Runs 3 and 4 starve every node but the leader, which separate machines rarely do. They still showed two faults:

- **Every pong to a node without a leader carried the whole view,** 168 KB, and that node pings each suspect two to ten times a second. A pong now carries deltas, and repeats none for 3 s.
  A node caches a delta per four members. The largest process fell from 2 GB to 295 MB.
- **Peers still used P-384.** The rustls server ranks the groups itself, so preferring X25519 had only added a retry. It took 14% of all samples in run 4. Peers now offer X25519 alone.
  The earlier change had no test of the negotiated group.

**No run has both fixes.** A handshake that times out after 2.5 s is repeated 50 ms later, and a server still computes one that its client has abandoned. If the collapse recurs, back off there first.

## Changes

- **Handshakes.** After a zone's loss, P-384 took about 70% of the busiest node's samples. Both libraries default to it, although a comment said P-256. New keys are P-256. The preference for X25519 had no effect; see above.
- **Connections.** Every node contacts the metadata replicas at a start, and nothing closed a connection. A node with more than 256 now offers to release the idle ones, and the peer closes one unless it
  needs it. With 600 nodes, a replica's sockets fell from 604 to 185. Closing without that consent would make the peer probe, and so reconnect.

With at most 64 compute nodes, queries use no relay, so each of them keeps a connection to every storage node: 334 sockets with 330 nodes.
