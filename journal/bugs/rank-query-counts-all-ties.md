# A rank query in a dense ring exceeded its work limit

**Found by** an independent model tester of results: `results/rank-query-in-mutual-ring-exceeds-work-limit`.

**Cause.** Under `direction=both`, a degree needs the count of mutual follows. The query counted them for every account that tied with its last row.

**Fix.** The candidates get their degrees in the order of their best possible rows, in batches that double, until no other can enter the reply.

**Test.** `rank_in_a_clique_counts_the_mutual_follows_only_of_the_accounts_in_its_reply`.

**What remains.** Thousands of rivals with long lists and few mutual follows still all need their count. The manual and the error now name that cost. A stored count would slow every follow.
