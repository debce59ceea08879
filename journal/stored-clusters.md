# Stored clusters

## Problem

Every restart test wrote and read its files with the same build. Most formats are `postcard` encodings of Rust types, so
adding a field or reordering an enum changed a format without failing any test. The list of versions was kept by hand. It
lacked five of the 18 versioned formats, gave the `view` file the version of the metadata commands, and disagreed with
the node page about the wire version (4 against 1).

## Options

| Question | Options | Choice |
|---|---|---|
| What to store | Sample bytes for each decoder; a whole cluster | A cluster. It also fixes what no single decoder shows: the hashes that partition keys and recognize a retry, the numbering of checkpoint tables, and the file names. |
| Container | Plain files; a compressed tar file | `tar.xz`. A segment closes at 1 MiB at the earliest, so one node's files are about 13 MB. The input is repetitive on purpose, and the whole cluster with its replies compresses to about 150 kB. |
| Ports | The stored ones; a network namespace; editing `node.json` | Editing. A namespace needs privileges. The transport takes the founders' addresses from `node.json`, so the old ports remain only in the status. The test therefore uses no client that discovers nodes. |
| Archive | SeaweedFS; a mock | A mock of about 100 lines, so that the test is never skipped |
| Proof of a restore | Equal results; metrics | Both. A replay from the log gives equal results too. Every worker must report restored bytes before the first new seal, and the social job's log no longer starts at epoch 0. With the checkpoints of the user's job deleted, the test fails. |

The version table is compared with the source text. Exporting the 18 private constants would not have detected a new
format that nobody added to the list.

## A bug that it found

The second cluster that was generated logged `entry 56 is missing` at its start, although it had stopped cleanly. A
checkpoint of the write-ahead log had named a segment whose entries were all archived. The replica then opened the next
segment and deleted that one without a new checkpoint. No entry was lost, but a restart reported corruption, which
stops a node whose group has no other replica. A segment now stays until no checkpoint names it.

## Release 0.2.0

0.1.0 stored no TLS files, to keep private keys out of the repository. That left the bundle, the credentials and the tokens, which every production
cluster has, untested across releases. A third cluster now comes from `gyre init`, with worker groups, two copies, a second job version and a revoked
token. Its keys are generated for it and name only the loopback address. Its certificates are valid from 1975 to 4096, so no test expires. The test also
stores and opens one of the current build, so that the code that stores it runs between releases. The three files take 135, 54 and 12 kB, with two backups.

Configuration files now have a checksum, which the test recomputes after it edits the ports. The product's writer would have raised their version.

The script that stores the clusters failed at its first run since 0.1.0, because the stored checkpoints had no deltas. It had counted delta files, of which
a restart then merged or removed all. It now waits for directories with one full run and too few deltas for a merge.

## Not covered

- The `node.json` of a node that joined, whose address cannot be edited
- Nodes of two releases in one cluster
