# A lost copy of a small worker was never replaced

**Found by** the simulator: `--views --limits --investigate --seed 93150115`, one of 900 seeds.

**Cause.** A copy is not replaced on a node that would then refuse input. That node's usage was the greater of its measured memory and an extrapolation from the lost worker's region, by the ratio of the
checkpoints. One node ran only workers with tiny checkpoints, so its fixed memory, times that ratio, exceeded every limit. **Wrong guess:** that rebuilds filled the nodes.

**Fix.** The extrapolation rules a node out only while one of its copies has not caught up.
