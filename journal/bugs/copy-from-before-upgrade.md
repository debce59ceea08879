# A sole member's copy from before its upgrade starts alone

**Found by** an independent model tester of the fixes in `mixed-histories.md`. Release 0.2.0 has the bug too.

**Reproduction:** the tester's `copy-from-before-upgrade-forks`.

A one-node cluster of 0.2.0 is copied, upgraded and grown. Started from the copy and cut off from the others, the node acknowledges input that is lost.
Its directory has no `activation` file, which counts as activated.

The copy has the same files as the original had at its upgrade, and that upgrade must need no extra step. Requiring `--activate` for a directory without
the file would stop every one-node cluster at its upgrade. File times do not help: a plain copy resets all of them. So the bug stays, and
`docs/fault-tolerance.md` describes it. `copy_of_a_data_directory_of_release_0_2_needs_activation` is its expected failure.

The same tester noted that `--activate` conflicted with `--join`, so a joined node that became the only member could not add it to its command. The two
are accepted together for an existing data directory.

**Superseded** by [explicit activation](../cluster-formation.md): a one-node cluster now grows only after its operator confirms that its images are deleted.
