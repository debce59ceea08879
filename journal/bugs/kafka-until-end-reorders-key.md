# `--until-end` reordered a key that moved between two brokers' replies

An independent model tester of the clients and connectors found `kafka-until-end-reorders-key`: unfollows applied before their follows, and the bridge exited with 0.

**Cause.** The high watermarks of several brokers are not a consistent cut. A key that moves between two replies has its newer record before one end offset, and its
older record beyond another. The merge normally requests the end offsets again, but `--until-end` took the first ones as final while keys could still move, and so did
a first run with a deferred merge, with or without that option.

**Fix.** While keys can move, `--until-end` runs the ordinary merge, and stops once every record before the first end offsets is saved. A first run with a deferred merge
reads up to a second round of end offsets, so it sees the older record, which begins that merge.

**Tests:** `key_that_moves_between_the_end_offsets_of_two_partitions_keeps_its_order`, `older_record_beyond_the_first_end_offsets_is_saved_first` and
`extended_end_offsets_are_awaited_but_not_ordered`.

**Cost.** More requests for end offsets. If a record's timestamp lies in the future and producers are active, such a run also copies their records up to that time, at most until the merge's 7 minutes end.
