# A restart with `--upgrade` deleted the summaries of a window

**Finder:** an independent model tester of the fix that keeps those summaries.

**Symptom:** all nodes of a pruned extension restarted with a new build. The upgrade was then refused for a rescale in its window, and so were rebuilds and restores with the former build.

**Cause:** the window of the first job is known only from its binary. While no node had that, the unknown window counted as none.

**Fix:** no summary is deleted while a window is unknown, as no input is.

**Test:** `rank_units::summaries_of_a_window_are_kept_while_no_node_has_its_binary`.

**Cost:** after such an upgrade, summaries stay until the first job's epochs are all pruned.
