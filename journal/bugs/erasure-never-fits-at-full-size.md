# An erasure could not fit at full size

**Found** in the [long run](../long-run.md). A machine's checkpoints took 8.6 GB, and its disk had about 7 GB free. The second set would not have fitted below 80% of the memory either.

**Cause.** All workers of a node wrote their full checkpoints at once, and the former runs stay until the commit.

**Fix.** The Store asks a worker only once the earlier ones have replaced their runs. The controller requires the space of the largest worker, plus that of all whose instances run elsewhere.

**Cost.** One more commit per worker of a node.

**Test.** `workers_of_a_node_write_their_full_checkpoints_in_turn`.
