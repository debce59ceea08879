# Backups and the archive assumed more than S3 clients promise

| Assumption | Effect | Fix | Test |
|---|---|---|---|
| A refused condition says `NotImplemented` in its text | `gyre backup` failed with `AWS_CONDITIONAL_PUT=disabled`, or a bare 501 | Match the error's variant, status or code | `backup_needs_conditional_writes_or_proof_of_a_missing_file` |
| A missing object gets 404 | With 403, no backup started, and no node stored its archive marker | A listing without the object proves that it is missing | The same, and `archive_works_on_a_store_that_denies_missing_objects` |
| Listings are sorted | A listing that resumed after its last name omitted objects | It resumes at the store's page token | `listing_that_outlasts_the_timeout_is_continued`, `listing_is_continued_after_each_failed_request` |

Treating every 403 as a missing object was rejected: a node would overwrite a clone's marker, and then delete the clone's only copy.
A backup that may not list relies on conditional writes alone, and repeats the write to prove that the store honors them. With neither, it is refused.

Keeping the listing's stream without polling it was rejected, because its request can expire between two attempts to prune.

The first fix let the listing run on in the background. That partly undid [an earlier one](long-archive-listing-never-ends.md): the client retries a request for only 5 s,
and one failure among a thousand pages started the listing over.

**Cost.** A listing starts over after ten failures of one page, since its token may have expired. A backup no longer retries a 403.
