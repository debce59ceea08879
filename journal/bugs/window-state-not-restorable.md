# A window's checkpoint could be written but not restored

**Found by** an independent tester of users' jobs. **Reproductions:** `jobs/window-state-not-restorable`, `jobs/checkpoint-panic-kills-nodes`.

**How it showed.** A job applied `window` to events with `#[serde(tag)]`. It ran until the first failover or restart, and then each node that tried the restore exited. With
`flatten`, the first checkpoint panicked.

**Cause.** Checkpoints use postcard, which cannot read `tag`, `untagged` and `skip_serializing_if`, and cannot write `flatten`. The manual excludes them only between workers, and nothing
decoded a checkpoint before a restore. The outputs of `reduce` had the same fault.

**Fix.** `gyre-collections/src/state_codec.rs` decodes each key and value of a window or an index as it is written, and compares it with the original. If they differ, it stores a marker and JSON, which is
verified likewise. If neither can be read, the checkpoint fails. All other values keep their bytes, so no format version changes. The nodes' exits are [another bug](job-errors-end-nodes.md).

**Rejected.** Refusing such types would stop jobs that follow the manual. Recomputing from the log at each restore makes every failover as long as the history.

**Cost.** One decoding and comparison per checkpointed record of a collection; not measured. The built-in job has no collections. A checkpoint of an earlier release with such records stays unreadable: its worker
stops as `operator_failed`, and a deployment recomputes the state. The tables of hand-written operators, `upsert` and results are not verified.

**Test:** `windows_and_reductions_restore_records_with_any_serde_attribute`.

**Found by an independent model tester of this fix.**

- The trial decoding of misaligned bytes nested once per record of a recursive type, overflowed the stack, and ended two of three nodes. It now has a stack limit
  (`misaligned_bytes_of_a_recursive_type_do_not_overflow_the_stack`).
- A record that decoded to another value was still accepted, for the sake of `#[serde(skip)]`. After a restart, a window then retracted another record than it had inserted, and
  complete results stayed wrong. Its checkpoint now fails (`value_with_a_compared_field_that_is_skipped_fails_its_checkpoint`).
- JSON does not restore a tagged event of 127 levels, or integer keys inside a tagged enum, so those stopped the job at its first checkpoint. MessagePack is now the third
  encoding (`deepest_tagged_event_is_restored`, `tagged_value_with_keys_other_than_strings_is_restored`). JSON stays, because only it supports types such as `RawValue`.
  A limit of 192 levels protects the stack.
- A second tester found that [an exchange resets a skipped field](exchange-resets-skipped-field.md).
- The stack limit also stops a plain record of 10,000 levels, while 4,000 pass.
