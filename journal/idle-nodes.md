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

In the last run a full build started beside the restart, and one node had over 1,000 sockets, presumably unfinished handshakes. Starvation may explain that, but a fault is not ruled out.
1,000 nodes were not run.

## Changes

- **Handshakes.** After a zone's loss, P-384 took about 70% of the busiest node's samples. Both libraries default to it, although a comment said P-256. Peers now prefer X25519, and new keys are P-256.
- **Connections.** Every node contacts the metadata replicas at a start, and nothing closed a connection. A node with more than 256 now offers to release the idle ones, and the peer closes one unless it
  needs it. With 600 nodes, a replica's sockets fell from 604 to 185. Closing without that consent would make the peer probe, and so reconnect.

With at most 64 compute nodes, queries use no relay, so each of them keeps a connection to every storage node: 334 sockets with 330 nodes.
