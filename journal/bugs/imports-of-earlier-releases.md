# Imports of release 0.2.0 and of the current code disagreed

**Found by** an independent model tester of the fixes in `mixed-histories.md`. Both bugs were regressions that no release had.

**Reproductions:** the tester's `reimport-after-upgrade-ends-cluster` and `prepared-restore-never-starts-after-upgrade`.

## Symptoms and cause

Release 0.2.0 imported a backup with the cluster id as the history id. The importer was changed to leave that id 0, so that the first leader draws one.

- In a cluster that 0.2.0 had restored, a node with an empty disk imported a state that differed from its peers' at the same log position. As leader
  it committed an `Initialize` command, on which every other replica panicked at each start.
- Directories that 0.2.0 had prepared never formed a cluster. Each node adopted the imported id, and took it as proof that the cluster had run.

## Fix

The imported state depends on the bundle alone: one of an earlier release gets that release's history id. A node adopts no id from a blank log.

## Tests

`reimport_into_a_cluster_of_release_0_2_has_its_history_id` and `import_of_release_0_2_forms_a_cluster`.

## Limits

All clusters that are started from one restored bundle of 0.1.0 or 0.2.0 share a history id, as they did in those releases.
