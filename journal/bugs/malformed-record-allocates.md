# A malformed checkpoint record could request any amount of memory

**Found by** [changing records behind their checksums](../fuzzing.md). Two of 1,062 ended the process.

**Cause.** Degrees, totals, indexes and block numbers of the social job's tables grew arrays unchecked. The decoders of frames, runs, columns and packed lists already compared
their lengths with the remaining input. That is no bound for an index, which takes five bytes.

**Fix.** During a restore, no such array may exceed 1 GiB plus 256 times the checkpoint's size. A record beyond that is rejected like any other malformed one, which stops only its worker.
A total beyond it is ignored, because it is a hint that may be outdated.

**Test:** `huge_number_in_a_record_is_rejected_before_its_allocation` changes the first 16 bytes of every key and value, one at a time. It aborted on an allocation of 2.5 * 10^18 bytes before.

**Cost:** none in formats or protocols.

## Still open

The limit is generous, because a rank worker's valid checkpoint can be sparse, and a false rejection would stop the job. A number within it still allocates: block 32,512 of the account ids
took over 3 GB in all. From about 64 MB of checkpoint on, it restricts few 32-bit indexes. An exact bound needs the number of accounts in every table, which is a new format.
`block_number_within_the_allocation_limit_is_rejected` is expected to fail.
