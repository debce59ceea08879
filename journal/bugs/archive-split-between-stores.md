# The archive was split between two stores

Found by an independent model tester of backups. Reproductions: `backup/one-wrong-endpoint-removes-input`, `backup/changed-archive-url-splits-archive`.

**Symptom.** A partition uploaded its first object while its leader had another store's endpoint, or while `archive_url` was mistyped. All replicas
dropped the records, and after the correction `/v1/events` got 500.

**Cause.** The only check of the location was reading the partition's previous object. A partition without one, or with a pruned one, had no check.

**Fix.** The cluster commits an archive id as an internal setting, and every upload and deletion first reads the object of that name. A node stores and
proposes an id only if the store has the markers of most members, which excludes a single wrong endpoint, and the last objects of its own partitions, which
binds an archive of an earlier release to where it is. A cluster gets its id only when it has something to upload, so a mistyped first URL can be corrected.

**Rejected.**

- Recording the URL misses the endpoint, and breaks moving an archive.
- An empty first object per partition binds each partition separately, so one that is down meanwhile can still choose another store.
- Gossiping the newest committed object between Log services needs no stored state, but two first uploads can race with a change of the URL.

**Tests.** `first_object_of_a_partition_goes_only_to_the_archive_or_its_copy` (end to end), and `store_without_the_archive_id_is_not_changed`,
`store_of_a_minority_is_refused` and `existing_archive_gets_its_id_only_where_its_objects_are` in `gyre-archive`.
The script `one-wrong-endpoint-removes-input` waits for the upload that the fix refuses, so `leader_with_the_endpoint_of_another_store_uploads_nothing` replaces it.

**Cost.** One GET per upload and per prune. The first upload needs most nodes to have reached the store. A move must copy `ids/` too.

**Remaining.** A cluster that is upgraded while its `archive_url` is wrong can be bound there by a node whose partitions have no objects. Copying that prefix
into the right one repairs it. The majority counts directories, so a node that was wiped counts twice in a store that it reached both times.
