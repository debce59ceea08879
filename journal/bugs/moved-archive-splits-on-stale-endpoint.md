# A node with the former endpoint split a moved archive

**Found by** an independent model tester of the operator's tools. **Reproduction:** `moved-archive-splits-on-stale-endpoint`.

**Symptom.** After the documented move to another store, one node kept the former `AWS_ENDPOINT_URL`. It uploaded its partition there, all replicas dropped
the records, and no metric failed. `/v1/events` and `gyre backup` got 500, and deleting the former store lost the input.

**Cause.** A move copies the [archive's id](archive-split-between-stores.md), so both stores passed the check for good.

**Fix.** Every change of `archive_url` retires the id in the same commit, so no node uploads until a new one is committed. Only one store gets that id. It
must have the retired id, which excludes a mistyped URL, and the votes of most nodes since the change. The markers of the data directories no longer
serve as votes, because a move copies them too.

**Rejected.** Telling operators to delete `ids/` in the former store: the default would stay unsafe. Putting the generation in the marker: a late write of
the previous generation would look like a clone.

**Tests.** `node_with_the_former_endpoint_of_a_moved_archive_uploads_nothing` (end to end), and `next_id_goes_only_to_a_store_with_the_previous_id` and
`votes_of_an_earlier_generation_do_not_count` in `gyre-archive`.

**Cost.** After a change of `archive_url`, uploads and deletions wait until most nodes have reached the store. Each change leaves one small object for each
node. Returning to the former store needs a copy of the new id, even if nothing was uploaded.

A copy of the bucket that some nodes reach without any change of `archive_url` is [another bug](copy-of-bucket-splits-archive.md).

An independent model tester of this fix copied the archive with a mirroring tool after the change of the URL. That deleted the votes and brought the nodes' own markers, so no node voted again and
uploads stopped until a restart. Each refresh now also reads the vote, which costs one more request. The test is `deleted_vote_is_stored_again`.
