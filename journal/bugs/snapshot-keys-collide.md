# A snapshot merged distinct keys, and split equal ones

**Found by** an independent model tester of the operator's tools, without any fault.

**Symptom.** With an untagged enum as the key of `enable_snapshots`, `deploy --job` dropped the row of user 7 beside that of group 7, and a prune deleted its event.
With a `HashMap` in the key, about 50 of 100 deleted rows returned.

**Cause.** Keys were compared by their postcard bytes, which have neither names nor types, and follow the hash order.

**Fix.** `gyre-job/src/key_encoding.rs` writes each value's type and names, and sorts maps and hash sets. Keys are not stored, so no format changes.

**Rejected.** A `Hash` bound would stop correct jobs from compiling. JSON and MessagePack do not tell a set from a list, or one newtype from another.

**Cost.** A compactor holds the names in each key too; not measured. Keys that serialize alike, such as two untagged variants around a plain `u64`, are still one key, as `enable_snapshots` now states.

**Tests:** `keys_with_equal_compact_encodings_stay_distinct`, `distinct_keys_have_distinct_bytes` and `key_does_not_depend_on_hash_order`.

**Found by an independent model tester of this fix.**

- A custom serializer hid a `HashSet`. Each event is now classified twice, and differing keys fail the snapshot (`key_in_an_unrecognized_hash_order_fails_the_snapshot`).
  A second tester saw a single key of two members pass, so a key with a custom sequence is now checked 48 times. That multiplies the parsing in a snapshot.
  Such a job must sort its key before it can prune or deploy, even if it never assigns a key twice.
- A snapshot of 0.2.0 could hold one assignment twice under split keys, which now aborted every deployment. Equal assignments are no longer ambiguous (`equal_assignments_of_one_key_are_not_ambiguous`).

A third tester measured that check in debug builds: a deployment over 50,000 events with a custom sequence took 74 s instead of 5.7 s, and 8.1 s with a plain set.

**Open.** A `Vec` that was filled from a hash set looks like any list, so it is checked once. With a single key of two members, 6 of 40 deployments restored a removed row.
No finite check proves an order, and 48 checks of every list would slow most jobs as above. The expected failure is `list_in_hash_order_fails_the_snapshot`.
