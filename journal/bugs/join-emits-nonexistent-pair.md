# A join passed pairs that never exist to closures

An independent tester of the clients and connectors found `join-emits-nonexistent-pair`: when both sides of a key changed in one epoch, a closure got the old
left value with the new right one. It panicked, and the job stopped. The join computed δA ⋈ B + (A − δA) ⋈ δB, in which that pair occurs with 1 and -1,
and closures ran before the two cancelled. In loops, delayed output cancelled in the same way. `antijoin` emitted each excluded pair with 1 and -1.

The join now computes the net change of each pair at each timestamp, including delayed changes, and skips a sum of 0. `antijoin` subtracts inside the
join operator. Its graph keeps an edge without records, so that the stored graph hash and the checkpoints of existing clusters remain valid.
`concat` and `leave` still pass on updates that cancel: they are not operators, and provisional results depend on their not waiting.

Tests: `join_closures` in `gyre-collections`. Cost, not measured: a loop holds [shared copies](join-copies-delayed-values.md) of the key and both values for each delayed match, instead of the
closure's output, and hashes them. `antijoin` sorts its output.
