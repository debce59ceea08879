# The remedy for a reverse direction reversed the other rows

**Found by** an independent model tester.

**How it showed.** For a column `direction` with `out` and `in`, the error advised swapping the columns and passing `--directed`. That loaded every `out` row reversed.

**Cause.** The advice was derived from one row, but applies to the whole file. No choice of columns is right for a mixed one.

**Fix.** Every [unknown word](removal-loads-as-follow.md) gets one remedy, which is right for any mixture: delete the rows that add no follow, swap the ids of the reverse rows, and then pass the option.

**Test:** `remedy_for_mixed_directions_changes_only_the_reverse_rows`.
