# A key's values ended at 1,000 without a sign

**Found by** an independent model tester of the clients and connectors. `watch --key` and the provisional route showed 1,000 of 1,500 values.

**Cause.** The command ignored `next_after`, and an estimate dropped the flag that more rows are left.

**Fix.** An estimate has `is_truncated`. `watch` and `query --provisional` print "only the first values". The limit stays, because it bounds a reader's memory.

**Cost.** One more field in a worker's reply.

**Tests:** `estimate_says_that_it_omits_values` and `watched_key_says_that_it_omits_values`.
