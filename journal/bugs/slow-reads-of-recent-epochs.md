# Reads of a recent epoch outlasted it

**Found by** an independent model tester of results.

**Reproductions:** `results/recent-epoch-lookup-fails`, `results/subscriber-never-catches-up`, `results/changes-of-many-splits-fail`.

The tests are in `gyre-social/tests/job/query_costs.rs`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A lookup of 10,000 accounts at age 290 got 503, and a subscriber stayed 300 epochs behind | Each account decoded a segment of every later epoch's ranks | The accounts of a request are undone together | `ranks_of_many_accounts_in_an_old_epoch_take_few_requests` |
| The changes of 350,000 splits were aborted after 37 s | Every page of the search sent and resolved all transitions | Transitions are searched 2,048 at a time, through the index of their groups | `changes_of_many_splits_send_each_transition_once_and_reserve_their_memory` |

In a large graph, accounts rarely share a segment, so an event at age 300 can still take longer than an epoch. A subscriber that has needed a replay therefore
stays on it until it is 8 epochs behind, instead of returning to the workers at 300. That part has no test.

## Cost

One request for old ranks decodes up to 16,384 segments instead of about 1,000, so it can delay an epoch for some milliseconds. Its share of the time is unchanged.
