# Checkpointing an epoch while later epochs run

## The problem

A checkpoint must hold every operator's state as of epoch C. Epochs overlap, so at no instant is the
whole state as of C: iteration 2 can be at C + 5 while iteration 29 is still at C - 1. Draining the
pipeline would stall completion for a whole epoch latency, about half a second at full scale.

## Options

None of these was timed against another; the choice was made on the work that each needs.

| Option | Cost | Verdict |
|---|---|---|
| Log the received batches as the delta | Restore replays from the last full snapshot, at the cost of the original computation | Recovery time grows with the snapshot interval |
| Keep the previous value of everything written after C | One more write on the hottest path, in every operator | Rejected |
| Write each iteration's state when epoch C passes it | Dirty tracking only | Chosen |

One operator at one iteration, a stage, runs its epochs in order. Between its last run at or before C
and its first run after C, its state is as of C. The worker calls `checkpoint(iteration)` in that gap.
The only obligation on an operator is that a run modifies only its own iteration's state. The work is
also spread over the 31 stages of rank, not done in one pause.

## Which epochs are checkpointed

A fixed `epoch % 25` was the first idea, because every worker knows it in advance. It is wrong at both
extremes: with sealing on request, 25 epochs can take hours, and in a closed-loop run they take half a
second. The choice now comes from a timer, is written into the input log's seal record so that a replay
sees the same choice, and reaches all workers in round 0's header. The price is that a stateful operator
may run at epoch e + 1 only after round 0 of epoch e, which limits the pipeline to one new epoch per
round.
