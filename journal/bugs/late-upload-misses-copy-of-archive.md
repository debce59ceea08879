# A late upload was missing from the copy of a moved archive

It was a known issue, seen with fsyncs of 40 ms. It has no script.

**Symptom.** After `gyre settings unset archive_url` had returned, a node uploaded and committed one more object. The operator's copy lacked it, and the replicas dropped its input.

**Cause.** The uploader and its witnesses stopped only when their own views showed the change. A node publishes such a view after it has synced it, so the command can return long before.

**Fix.** A linearizable read of the metadata group starts after each upload, and the commit waits for it (`gyre-input/src/archive/confirmation.rs`). If the URL has changed, that view arrives before
the reply and drops the upload. Otherwise the object was stored before the change, so any later copy has it, however late its record is committed.

**Rejected.** Letting the command wait for every node: a node that is paused or cut off would block it, or commit afterwards.

**Elsewhere.** A late deletion removes only pruned objects. A late id is refused by its `settings_version`.

**Test.** `object_uploaded_after_a_change_of_archive_url_is_not_committed`, which failed before. On three processes, two of which were blocked in writing their views, the moved
archive lacked a committed object without the read, and was complete with it.

**Cost.** One read of the metadata group per object. Uploads wait while it has no quorum. No format or protocol changes.
