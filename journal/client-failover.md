# How clients leave a failed zone

**Problem.** While a zone of a 60-node cluster was cut off, one batch waited 106 s. A client left a silent node only if the next URL passed a
probe, and that URL was in the same zone. Three lesser causes came from reading the code: refusing nodes were tried one by one with a growing backoff,
an upload postponed the first probe by a second per MiB, and each query of `gyre bench` started at its own node and knew nothing of earlier failures.

## Design

- A silent node is compared with all others. The search starts at the next URL, and doubles its width every 30 ms in random order. A single failure costs one
  further probe, and a zone's clients spread over the survivors. The client moves straight to the node that passed.
- In Rust, clones share each node's comparison, and skip a node that is known to have failed while they recheck it in the background.
- A body postpones the first failover by at most a second. Later attempts get their full upload time, so a slow link cannot fail over forever.
- A 404, which ends a long poll, no longer moves the Rust client. A proxy's 502 or 504 now fails a probe.

Rejected by reasoning:

| Option | Reason |
|---|---|
| Order the URLs by zone | A client must reach a node before it knows any zone |
| Probe all nodes at once | Each late reply would cost a quorum read per node |
| A search in each Rust request's backoff, as in the first draft | Probes grow with requests times nodes. Python does search there, since it has one request per thread. |

## Measurements

Twelve nodes ran in three network namespaces of one 32-core machine with a load average of 30 to 100, with 100,000 edges and a build at `opt-level` 1.
The failed zone's four URLs came first. Each zone had each fault once, and dropped packets twice. The table has the longest time without a reply, in seconds.
Rust's batches and queries are whole runs of `gyre send` and `gyre query`, so each starts in the failed zone.

| Fault | Rust batch | Rust query | Python batch | Python query | 0.3.0, one run |
|---|---|---|---|---|---|
| Killed | 0.26-0.30 | 0.23-0.27 | 0.07-0.15 | 0.07-0.18 | 0.21-0.25 |
| Paused | 0.54-0.76 | 0.53-0.59 | 0.63-0.73 | 0.64-0.71 | Over 20 |
| All packets dropped | 0.58-1.26 | 0.53-1.19 | 0.67-1.31 | 0.66-1.29 | Over 20 |
| Reachable, without a quorum | 0.72-0.87 | 0.53-0.56 | 0.66-0.72 | 0.66-0.72 | 13 |

The two runs above one second included a second without a metadata quorum. The longest gap of a subscription exceeded that of a subscriber on a healthy
node by at most 0.01 s. That gap is the cluster's own recovery: up to 2 s in 13 runs, and 3.0 and 4.5 s in the others. The account queries of `gyre bench` waited up to about as long.

**Limit.** A node that answers probes about 0.2 s later than another still counts as failed. A longer timeout would add to every failover.

**Tests:** `gyre-client/tests/zone_loss.rs` and `test_liveness.py`, each with 20 failed URLs.
