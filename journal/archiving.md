# Archiving the log to object storage

## Problem

At the full load the log grows by about 30 MB/s before replication, and nothing is deleted by default. Small disks must be
able to keep everything, without the live job ever waiting for the store.

## Options

None of the first two was built; reading the code ruled them out.

| Option | Verdict |
|---|---|
| Each replica uploads its own segments and reads them back on demand | Three copies in the store. Replicas cut segments at different points, and a destroyed node's objects have no owner. Raft reads the log synchronously on the Log thread, so a slow store would stall acknowledgements. |
| Shared objects, still part of the Raft log | One copy, but a new replica downloads the whole history through the leader, and cannot catch up during an outage of the store. Redundancy would depend on the store. |
| Archiving as log compaction | Chosen. Raft sees only a prune, which it already handles. Reads of older records leave Raft altogether. |

Followers must learn what is safe to delete. Listing the bucket from every replica costs requests for ever, and trusts an
upload that nobody has verified. A field in the cluster view would send 400 partitions' updates to every node. A record in the
partition's own log is durable, ordered, and carried by snapshots, and a new leader continues from it.

Only records before the committed checkpoint are archived, so an ordinary recovery never touches the store.

## The hash chain

My first naming was by index range, since committed entries are equal on every leader, so any object that covers an index
would do. That fails when a whole cluster is restored from a backup: the store then has objects of a future that never
happened, under plausible names. With each name holding its predecessor's hash and the head in the log, such objects are
unreachable. The price was that one deleted object hid all earlier ones of its partition;
[the audit](audit-integrations.md) removed that.

The same link guards against a node with the wrong bucket: an upload first checks that its predecessor exists.

## Copies of a cluster

A copy that was started for a test had the original's id and `archive_url`, and with `max_age` it deleted the original's only copy of old
input. Release 0.1.0 only warned of that. Of the options, only the last was built.

| Option | Verdict |
|---|---|
| A fencing token in the store, renewed at each start | The copy starts last, so it would fence the original. |
| A lease | The original may be stopped for longer than any lease, and a clock would decide a deletion. |
| Refuse if the store has objects outside the own chain | Misses a stopped or idle original, and abandoned uploads look the same. |
| One marker per instance of a data directory | Chosen. A random file names the directory, and its inode, birth time and the node's address name the instance. |

A replaced disk has a new random file, so ordinary operations raise no alarm. A move cannot be told from a copy, so it needs the operator;
the cost of that false positive is only storage. The markers are in the store and not on the nodes, so they also stop a node that joins
the copy later, and they protect the copy from the original.

## Sizes

A scan holds one page per partition, so whole 8 MiB objects would need 3 GB at 400 partitions. Pages of 1 MiB are read by
range instead. Objects are cut by bytes, not epochs, because epoch 0 can be gigabytes.

The leader collects the next object in memory as checkpoints pass. Counting unarchived bytes in the replicated state would
avoid that, but the count goes wrong whenever pruning overtakes the archive.

## Credentials

`object_store` falls back to the instance metadata address when it finds no keys. The node refuses to start instead, unless
that address is set explicitly. S3 repeats the key id and session token in the body of a signature error, and the library
puts that body in its error text, so only the body's error code is kept.

## Testing

The store's futures run inline when it is in memory, so the simulator and the log's own fault tests archive
deterministically, in a third and two fifths of their seeds. They found no fault in it, in 150 further log seeds with
5,269 reads from the archive. The simulator's fixed seeds make only 43 such reads, because its logs seldom fill a block. The figures are in
`docs/performance.md`.
