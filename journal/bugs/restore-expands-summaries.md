# A restored backup did not fit on disks of the original size

**Found by** an independent model tester of the disk fixes.

**Symptom.** A cluster with 1,200 summaries of 250 KB used 23 of 200 MiB per node. Restored from its backup, every node needed 284 MiB, and exited with ENOSPC.

**Cause.** The metadata leader stored large summaries as deltas, but `SummaryTail::import_summary` stored them whole.

**Fix.** Both use `encode_payload` and `apply_record`. Each replica imports by itself, and computes the same deltas from the same summaries.
A bundle that 0.1.0 or 0.2.0 wrote still gets whole summaries, because that release may have imported its other replicas. Run `gyre restore` again to get a new bundle.

**Test.** `restored_summaries_take_as_little_space_as_the_originals`, which failed without the fix.

**Cost.** An import computes a delta for each changed summary of 64 KiB to 8 MiB. No format changes. A release that changes `compute_delta`
must keep its present results for the bundles of this one.
