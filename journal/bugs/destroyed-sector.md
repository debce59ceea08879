# A power loss could destroy synced entries

**Found by** the [audit of the protocols](../audit-protocols.md), by reading (J15). It has no script.

An append rewrote the sector that held the end of the previous write. A device that destroys the sector being written at a power loss took synced
entries with it. In the write-ahead log that looked like a torn write, so the loss was silent. In a segment it was corruption.

## Fix

Each frame of the write-ahead log starts at a multiple of 4 KiB. Its checkpoint also holds a copy of the partly filled last sector of each open segment, which
recovery writes back. Everything after that sector is replayed from the write-ahead log anyway.

Padding the segments' blocks was tried first. It raised an idle log to 8.07 bytes per seal, above the limit of `idle_cluster_sends_and_stores_little`.

## Tests

`destroying_the_sectors_of_a_write_loses_no_earlier_record` and `sector_that_an_append_destroys_is_restored_from_the_checkpoint`. No real device was tested.

## Cost and limits

A sync advances the file by at least 4 KiB, so a quiet node writes a checkpoint every 10 s, and its two files are larger. A checkpoint has up to 4 KiB more
per replica. The effect on throughput was not measured. A device that destroys more than the 4 KiB being written counts as a corrupt disk.
