# The transport and the node's threads

## Problem

On the target machines a socket write costs about 150 µs of CPU and a byte about 11 ns, and there is
one core. An epoch is some 34 rounds of one batch per grid neighbor, so the cost of a round is mostly
the number of writes and thread switches, not the bytes. Checkpoint transfers share the links, and
must not delay rounds or heartbeats.

## Decisions

These were made on the cost model above; the alternatives were not built.

| Decision | Alternative | Reason |
|---|---|---|
| The service's own thread writes to the socket | An async writer task per peer | A hand-off is one more thread switch per hop, on the critical path |
| One `mio` thread reads all sockets | A thread per peer | Up to 1,000 peers; one `epoll_wait` collects several arrivals, and each service is woken once for all of them |
| One connection per pair, used in both directions | One per direction | Acknowledgements ride on data. It needs a tie-break when both sides connect at once, which grid neighbors do at every start |
| Three priorities within the connection, 256 KiB frames, `TCP_NOTSENT_LOWAT` | A second connection for bulk data | Two connections fail separately, and every protocol would have to handle "bulk messages were lost but others were not" |
| `TCP_USER_TIMEOUT` and keepalive | Transport-level pings | No packets on a busy link. Failure detection proper is the control plane's job |
| Read 256 KiB and feed rustls from memory | Let rustls read the socket | It reads 4 KiB per system call |

One race needed more than the tie-break. The loser's `Hello` can arrive after the winner's connection
is established, and looks like a reconnect. Replacing the good connection would lose messages, so
each handshake carries a per-process sequence number, and an older one is ignored.

## Measurements

Eight nodes on loopback, each pinned to one core, one worker each, 4 million edges, `gyre bench`,
10-second windows, per node and second. The 32-core virtual machine was shared and had a load average
of 40 to 80, so times are noisy and counts are more reliable.

At 8,000 events/s (one run): 2,547 socket writes for 2,562 messages. Of the messages, 2,172 were round
batches, 248 log, 106 queries and 34 control. In a second run, 2,837 TCP segments carried 2,522 data
segments, so only 11% of packets are bare acknowledgements. That bounds what UDP could save in
packets, and it was not tried.

| Thread | CPU, ms/s | Switches/s |
|---|---|---|
| Worker | 125 | 1,222 |
| Network | 65 | 1,791 |
| Log | 59 | 774 |
| HTTP | 31 | 394 |
| Control | 6 | 108 |
| Store | 4 | 29 |

In the profile, the transport's own loop is 0.7% of the samples. The network thread's largest entry is
the kernel's task switch, with 5.9%.

### Tried and rejected: `SCHED_BATCH` for the network thread

If an arrival does not preempt the worker, arrivals accumulate and switches are saved. Three
alternating runs each:

| Events/s | Policy | Network CPU, ms/s | Switches/s | Total CPU, ms/s | Freshness p99, ms |
|---|---|---|---|---|---|
| 8,000 | default | 46, 47, 41 | 4,517, 4,538, 4,391 | 239, 241, 214 | 171, 177, 173 |
| 8,000 | batch | 37, 37, 37 | 3,707, 3,369, 3,817 | 227, 227, 220 | 199, 272, 158 |
| 60,000 | default | 46, 63, 50 | 4,708, 4,455, 4,619 | 280, 329, 299 | 169, 264, 191 |
| 60,000 | batch | 40, 36, 39 | 3,852, 3,102, 3,434 | 289, 281, 281 | 279, 363, 277 |

A first single pair had suggested 12% less CPU and better freshness. Repeated, it saves about 5% of
the CPU and has worse freshness in five pairs of six. Part of that is the shared machine, where the
thread also cannot preempt other people's processes, so it is worth one more try on dedicated
machines (`chrt --batch -p 0 TID`; no code is needed).

### Not tried: the worker polls the sockets itself

It would turn two wake-ups per arrival into one. The gain is bounded by the network thread's switch
cost, an estimated 20 to 30 ms/s here, against 380 ms/s that the same 2,547 writes would cost on the
target machines. It needs a fallback poller for whenever the worker computes for long. Fewer batches
per round and fewer rounds are the larger levers, and they belong to the dataflow.
