# The edge digest did not cover the stored lists

**Found by** a model's review. No run has shown a wrong pairing.

**Cause.** The decoder hashed each event, and only ineffective events were cancelled from the store. A bug that gave a list the wrong neighbors would have left the digest right.
The snapshot would still have been right, since it is folded from the input, but its check would not have revealed the wrong state.

**Fix.** For one source in 64, the digest takes the changes of the stored out-list instead of the events. Its value is unchanged.

**Test:** `digest_differs_if_the_lists_pair_the_wrong_accounts`.

**Cost.** One lookup of an id per changed out-list, and about 7 bytes on the network per 64 edges; neither was timed. A single wrong edge is noticed once in 64 times, and in-lists are not covered. Checking all edges would send each once more.
