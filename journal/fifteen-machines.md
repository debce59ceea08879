# The full load on 15 machines

## Before any cluster

One node with 32 cores, 128 GB of memory and 79 GB of free disk refused the load of 2 billion edges twice, before any edge was processed:

| Estimate per edge | Refused after |
|---|---|
| 100 bytes each for the state, the retained batches and the checkpoint | 636 million edges |
| 38 bytes each | 1,549 million |

The controller assumed that all three are equally large. The job now estimates the two on disk by themselves.

## Questions that one machine cannot answer

1. Does the load fit machines with 16 GiB and 24 GB of disk, and how long does it take over links of 100 MB/s?
2. What is the freshness when rank's 30 hops cross a network, on four cores that also serve the log, TLS and the tunnel, and that lose time to other tenants?
3. How long do gaps and repairs last when a machine holds 8 GB of state?

The smallest cluster for these is the target's: 15 machines in three zones, and four that send 110 MB/s of JSON.
