# The fixed cost of a round

In the [comparison](peer-comparison.md) with 375 events per epoch, a worker spends about 70 µs per round on a shared machine, and operators a quarter of that.
The profile is flat, and its hottest instructions are cache misses in bookkeeping.
