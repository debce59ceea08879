# A new replica never caught up

**Found by** independent model testers of the log and of overload. Redundancy did not return, and drains did not finish.

## Large batches

**Covers** `log/log-copy-never-catches-up`. A new entry raises the copy's rate by moving the next send time into the past. The burst limit
clamped that time to 50 ms ago, which discarded most of a large entry's credit. Each new batch released exactly one old one.

The credit of new entries is exempt from the burst limit, up to 64 MiB. Test: `copy_finishes_while_large_commands_arrive`.

## A full producer table

**Covers** `log/producer-table-blocks-new-replica` and `stress/producer-table-exceeds-message`. A partition's state travels in one message,
to a new replica and to a backup. Within the documented limits it has up to 135 MiB, and the transport dropped messages above 64 MiB.

The limit is 192 MiB. A lower limit on producers would have repaired no stored table. `full_table_stays_within_its_declared_size` bounds the
table, and `record_holds_a_partition_state_with_a_full_producer_table` ties that bound to the transport.

**Cost.** A peer can make a decoder hold three times as much. Such a message delays the others of its lane while it is sent.
