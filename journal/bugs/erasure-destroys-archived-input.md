# An erasure destroyed archived input, or left the account in the archive

Found by independent model testers. Reproductions: `erasure-destroys-archived-input-after-one-bad-read`, `late-upload-undoes-erasure`, `paused-leader-uploads-erased-input`,
`erasure-runs-on-copy-of-bucket`, `abandoned-upload-blocks-erasure` and `erasure-never-ends-after-archive-is-unset`.

| Symptom | Cause | Fix |
|---|---|---|
| One flipped bit in a GET or a PUT made 1 MiB of retained input unreadable for good, and `--erase` exited with 0 | The erasure wrote unverified pages back over the only copy | It verifies every page, and writes a [replacement](../archive-replacements.md) under a new name. The old object goes after the commit and a second verification. |
| A held PUT, or that of a paused leader, restored the account | The erased object had the upload's name, and nothing looked again | The revived object has a name of its own, and deletions repeat after 1, 2, 4 and more seconds, up to an hour, and under each new leader |
| An erasure cleaned a copy of the bucket | Only uploads were confirmed | Most members must find the replacement, or else a probe |
| An abandoned upload failed every erasure | Only its link to a stored object showed its owner | Each object names its archive. An abandoned one goes once it has a pruned record. |
| No erasure ended after `archive_url` was unset | Any head counted as unerased | A pruned head is a former archive, which is the operator's |

An erasure now succeeds only after a second listing, in which it reads every object that could start before the pruned epoch. A success is forgotten 10 s after the last request for it.

**Tests.** `gyre-archive/src/tests/erasure.rs` tries each fault of the store at each request and byte of an erasure, and reads objects that 0.4.0 has erased in place.
`gyre-input/tests/input_log/archive_erasure.rs` has seeded schedules with those faults and with crashed, paused and isolated leaders. With the injected bug `OverwriteArchivedObject`, they lose input.

**The schedules found a fault in the fix.** The second listing ran only after a deletion, so one corrupt name in the first hid an object, and the erasure succeeded in 3 of 300 seeds. It now always runs.

**Cost.** The write-ahead log, the segments and the objects have new versions. An erasure needs most members to reach the store. It reads a partition's first object up to three times, and lists
the partition twice within one timeout of 120 s. A prune is followed by about twelve listings of each partition, and then by one per hour.

**Remaining.** An upload that arrives long after its erasure stays for up to as long again, at most an hour. An abandoned upload whose directory is corrupt has no provable owner, so an erasure names it and fails.
