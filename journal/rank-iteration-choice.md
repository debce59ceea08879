# The choice between a dense and a sparse rank iteration cannot change a batch

**Lead,** from a model's audit: `rank.propagate` compares an iteration's input with the number of accounts, which includes those of later epochs in flight. The choice therefore depends on timing.

**Not a bug.** Whether an iteration is large or split, and so when it reports, depends only on its input. Both ways write the same bytes, which
`dense_and_sparse_iterations_write_the_same_bytes_with_overlap_and_restores` asserts.

As a check of the whole operator, a patched build chose at random in every large iteration that was not split. The social job's `random_streams` and `rescales` tests made 8,147 such choices and passed.
