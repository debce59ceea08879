# Files and messages of another history were trusted

**Found by** independent model testers of the known issues (J5, J6, J16), of recovery, and of the design review's leads.

**Reproductions:** `known/j06-former-cluster-mixes-with-new-one`, `known/j05-foreign-log-files-are-trusted`,
`known/j16-foreign-server-file-is-accepted`, `recovery/former-history-checkpoint-is-restored`, `leads/foreign-checkpoints-end-leaders`.

## Symptoms and cause

One node with a former cluster's disk overwrote the metadata of the two healthy ones, which then exited. Foreign log files or checkpoints changed
complete results, a foreign `server.json` switched access control off, and foreign checkpoints crashed each metadata leader in turn.

Only pings and pongs named the history. A log directory had one `owner` file beside the data, a checkpoint run named only the cluster, and
`server.json` nothing.

## Fix

- `NodeHistory` holds the id for the whole process. Every packet carries it, and one filter, which the simulator uses too, runs before any service.
  The handshake would not do: a node with an empty disk learns its history while its connections are open.
- Such a node takes a view only together with a history that has a leader.
- A node exits when most metadata replicas differ from it. One foreign peer that reports a leader is not enough. A second cluster stops only once
  that report has lasted for two failure timeouts, which a process that has outlived its cluster cannot keep up.
- Write-ahead logs, segments, checkpoint runs and `server.json` name their owner. A cluster that this release creates also refuses files without one.
- A store reports a former generation's checkpoints only if their headers are its own.

A failed attempt: dropping a parent's updates until a pong had supplied the history, and later accepting `NewLeader` without a history. Each made
`load_and_latency_do_not_grow_with_the_cluster` fail; in the second case nodes attached to the first inner nodes that had a leader.

## Tests

`node_of_a_former_history_stops_and_changes_no_other`, `message_of_another_history_is_not_delivered`, `log_of_another_cluster_node_or_history_is_refused`,
`log_without_an_owner_is_read_only_in_an_upgraded_cluster`, `segment_of_another_history_is_repaired`, `checkpoint_of_another_history_is_not_reported`,
`header_must_name_the_history_unless_the_cluster_was_upgraded` and `server_file_of_another_cluster_is_refused`.

## Cost and limits

A packet has up to 11 more bytes. The versions are 4 for the write-ahead log, and 3 for segments, runs and the configuration.

A cluster that 0.1.0 or 0.2.0 created must read its own files without an owner, so it also accepts another cluster's files of those releases. Comparing
hashes between replicas would not work in general, because replicas prune at different times and the old entries have no running hash.
