# A series of summaries stalled the cluster

**Found by** an independent model tester of overload. **Reproduction:** `stress/summary-series-stalls-cluster`.

100 requests for `GET /v1/epochs?step=20` on a history of 20,000 epochs stopped all announcements for up to 15 s, and the metadata leader stepped down.

**Cause:** each summary of such a series takes a search of the metadata log. The Control service answered all pending requests at once, on the thread that runs Raft and the
heartbeats, also after their clients had left.

**Fix:** reads of that log take turns within half of the thread's time, and a reply with a `step` ends after 5 ms. A server has at most 16 such requests in the service, each until it is
answered. A series with a `step` ends after 5 s with `next_from`.

**Test:** `searches_for_summaries_take_turns_in_short_slices`.

**Cost:** a series over old epochs takes up to twice as long, and can have fewer than 1,000 summaries per page. Beyond 16 concurrent reads of old summaries, a request waits, and gets 429 after 5 s.
