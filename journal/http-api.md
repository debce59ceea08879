# The HTTP API

## Subscriptions

A broadcast channel per node is the usual design. It has to drop or disconnect a slow subscriber, and needs a second
code path for `from_epoch`. Since every summary is stored anyway, a subscriber is instead a cursor that its own
connection advances: the last 128 summaries come from memory and older ones from the metadata log. Live, lagging and
resumed subscribers share one path and have no queue.

The first version sent axum's periodic keep-alive comments. That was wrong for a node that is cut off: it kept its
subscribers on a connection that looked healthy and would never deliver. Closing the stream on loss of quorum would
break simple clients during every long election. The heartbeat is now sent only after a linearizable read has confirmed
that no epoch is missing, so silence means "try another node", and a client that ignores it still continues later.

Provisional events are sampled by one task per node, only while somebody subscribes, with a pause of three times the
sample's duration (5 to 250 ms). Pushing them from the workers would put subscribers into the dataflow, whose batches
must not depend on who listens. The price is that iterations are skipped: the demo showed one to four of the 30 per epoch.

## Reads

A numbered epoch that the node already knows needs no coordination. Only `latest` and a 404 go to the metadata group.

## Metrics

The `prometheus` crate was chosen over `prometheus-client` because it writes the classic text format, which
`promtool check metrics` reads; the other writes only OpenMetrics. Cluster-wide gauges need the status, whose size grows
with the cluster, so only the three metadata replicas export them.

## Time per request

`benchmarks/time_endpoints.py`: three nodes of two workers, one Python client with one request at a time, no other load
on the cluster, release build without LTO. The shared 32-core machine had a load average near 20, so differences below a
millisecond are scheduling noise. One run per size; medians in ms.

| Request | 100,000 edges | 10 million edges |
|---|---|---|
| Summary by number / `latest` / by time | 0.27 / 1.6 / 1.8 | 0.10 / 1.2 / 2.0 |
| Account | 0.49 | 0.44 |
| 10,000 accounts | 13 | 11 |
| Community | 0.91 | 0.85 |
| Page of followers / members / communities | 1.0 / 1.8 / 0.8 | 1.3 / 4.1 / 1.2 |
| Seeds / provisional / producer | 0.8 / 0.9 / 0.7 | 0.7 / 0.7 / 0.4 |
| Status / metrics | 0.2 / 0.7 | 0.7 / 1.5 |
| Export of results | 12 | 741 (42 MB) |
| Export of edges | 42 | 3,683 (400 MB) |
| One account's events in the whole log | 10 | 496 |
| The whole log as batches | 4 | 452 (170 MB) |
| Batch of 1 / 1,000 / 200,000 events, until acknowledged | 1.2 / 2.7 / 100 | 1.4 / 1.8 / 84 |
| Seal | 6.5 | 3.8 |

Downloads grow linearly. The edge export is the slowest at 0.37 µs per edge. An earlier run that formatted with
`writeln!` instead of `itoa` took 5,193 ms, but at a load average of 57, so that is no measure of the change.

The same script at `015e066`, with 10 million edges, on 8 cores at a load average near 33:

| Request | Reply bytes | Requests | Median ms | Worst ms |
|---|---|---|---|---|
| Health | 3 | 200 | 0.46 | 2.99 |
| Status | 1,299 | 200 | 1.44 | 5.11 |
| Metrics | 20,884 | 200 | 2.31 | 5.25 |
| Producer | 33 | 200 | 2.10 | 5.78 |
| Summary by number | 2,248 | 200 | 0.59 | 4.86 |
| Summary, latest | 2,248 | 200 | 1.79 | 5.60 |
| Summary by time | 2,126 | 200 | 2.78 | 8.04 |
| Series of all summaries | 45,658 | 200 | 2.29 | 4.55 |
| Account | 204 | 200 | 0.54 | 1.76 |
| Followers, page of 1,000 | 22,100 | 200 | 1.90 | 4.65 |
| Following, page of 1,000 | 17,784 | 200 | 1.65 | 4.67 |
| Seeds | 2,242 | 200 | 1.07 | 2.52 |
| Community | 420 | 200 | 0.59 | 4.98 |
| Members, page of 1,000 | 22,127 | 200 | 1.79 | 4.23 |
| Communities, page of 1,000 | 39,692 | 200 | 1.39 | 3.84 |
| Provisional | 14 | 200 | 1.23 | 4.37 |
| Export results | 42,376,963 | 9 | 232.42 | 248.14 |
| Export edges | 400,083,200 | 3 | 2473.69 | 2874.97 |
| Saved events, one epoch | 116,806 | 200 | 7.90 | 15.47 |
| Saved events, one account, whole log | 316,460 | 5 | 489.75 | 522.05 |
| Saved batches, whole log | 170,435,707 | 4 | 609.22 | 651.02 |
| 10,000 accounts | 1,704,956 | 150 | 13.07 | 25.76 |
| Batch of 1 | 59 | 200 | 2.56 | 16.28 |
| Batch of 1,000 | 62 | 200 | 3.04 | 12.38 |
| Batch of 200,000 | 64 | 3 | 72.04 | 100.94 |
| Seal | 12 | 10 | 6.59 | 9.10 |
