# A restored archived object was reported as missing once more

**Finder:** an independent model tester of the archive's fixes.

**Symptom:** 20 s after an absent object had been restored, `gyre prune` failed with "the store lacks object", and no attempt followed for 600 s.

**Cause:** each node had cached a listing without the object, and discarded it only after it had returned the error.

**Fix:** a read lists again before it reports a missing object.

**Test:** `deleted_objects_are_named_and_hide_no_others` no longer tolerates a first failure.

**Cost:** a read of a missing object waits for one listing.
