# A malformed checkpoint record could request any amount of memory

**Found by** [changing records behind their checksums](../fuzzing.md). Two of 1,062 ended the process.

**Cause.** Degrees, totals, indexes and block numbers of the social job's tables grew arrays unchecked. The decoders of frames, runs, columns and packed lists already compared
their lengths with the remaining input. That is no bound for an index, which takes five bytes.

**Fix.** During a restore, no such array may exceed 1 GiB plus 256 times the checkpoint's size. A record beyond that is rejected like any other malformed one, which stops only its worker.
A total beyond it is ignored, because it is a hint that may be outdated.

**Test:** `huge_number_in_a_record_is_rejected_before_its_allocation` changes the first 16 bytes of every key and value, one at a time. It aborted on an allocation of 2.5 * 10^18 bytes before.

**Cost:** none in formats or protocols.

That limit was both too generous and too strict, and [has been replaced](valid-checkpoint-with-high-index-is-rejected.md).
