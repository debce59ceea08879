# Pruning ignored the snapshot declaration of an accepted build

An independent model tester of jobs found `jobs/snapshots-ignored-after-deploy`. A deployment stores its job's window, and the pruner used that although
`--accept-build` can change the declaration. Newly enabled snapshots freed nothing, and a longer window was ignored too.

Once the active binary has several builds, the pruner asks the executable for the window of each retained version, as it did for the first. A stored finite
window remains a lower bound, so a shortened one takes effect only after the next change of the job. No format changes, so stored clusters gain the fix.
Test: `pruning_uses_the_window_of_a_build_that_is_accepted_after_a_deployment`.
