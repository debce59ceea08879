# The changes of an epoch listed the whole graph during a prune

Covers `results/prune-race-returns-wrong-changes`, which an independent model tester of the results found.

**How it showed.** While a prune raised `oldest_epoch` to N, the changes of N came with status 200 and every account as `added`.

**Cause.** The route checked that N - 1 was retained. The choice of workers checked again, and silently fell back to a replay that starts at N, which loads the
whole graph in that epoch.

**Fix.** `select_change_source` takes the previous epoch from its caller. It checks once more after it has chosen the workers, because those of a generation that
started after the prune have not computed N - 1 exactly either.

**Test.** `changes_are_exact_or_refused_while_the_previous_epoch_is_pruned`. There is no cost.
