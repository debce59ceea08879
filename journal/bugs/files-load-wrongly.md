# Files loaded wrong edges with exit status 0

Independent model testers found eleven cases, and a review of the project's records added six.

**How it showed.** A pandas index reversed edges. Partition directories lost a column. `unfollow` rows, a line of counts, and the deleted rows of a table's subdirectory loaded as follows. Rows that start with `#`,
truncated parts and all but the first of concatenated Parquet files were left out. Quoted text after `|` became an edge, piped Parquet was read as text, and a seeds file's only id column was refused.
The records had `user,age`, digit groups under selected columns, a type after the label `#`, pandas' header `0,1`, ids that passed through a float, and LGL.

**Cause.** The readers skipped whatever they did not understand, and chose a format from one read of a pipe.

**Fix.** [Each omission has a check](../accounting-for-input.md). The search for other members found a row above the header of a sorted file, partition directories that start with `_`, uncommitted files in `_temporary`,
a row of totals, a missing id before two words in aligned columns, and repeated `--edges` of `gyre reference`, whose columns were not compared.

**Tests.** `skipped_text.rs`, `partitions.rs`, and the last tests of `misreadings.rs` and `parquet_files.rs` in `crates/gyre-tools/src/input/tests`. With the former readers, 27 tests fail.

**Cost.** Up to a tenth more processor time for parsing. Some right files need options: headers that name no accounts, several relations, and a first line `0,1`. A file with `|` and quoted line breaks may have other blocks, and so be a new load.

**Faults of the fix.** An independent model tester found these. Their tests are the last ones of `partitions.rs` and `parquet_files.rs`.

| Symptom | Cause | Fix |
|---|---|---|
| Parquet rows with `unfollow` under `kind` loaded as follows | Only columns with known names were decoded | Every text column is decoded and searched, which takes time. A sample would miss the removals of a sorted file. |
| A directory `type=undirected` overrode rows that say `Directed` | It acted as `--undirected` | It is checked against the rows and declarations, as a second column is |
| Such a directory was ignored if it was a link, depending on the argument | One listing read the link's name, the other the target's | Both read both |
| `NaN` in a pandas frame's attributes was refused | Python writes it, but JSON lacks it | It is replaced before parsing |
| `Directed,follow` under `Type,action` was refused | A direction ruled out relations in all columns | Each column has directions or a relation |
| A file without a header below `run=7/input` was refused | Every ancestor with a key could hold ids | Beyond a directory without a key, only one that names accounts can |
| Any `metadata/*.metadata.json` meant Iceberg | Only the suffix was checked | It needs a version in its name, or manifests |

Two refusals stay, and name their option. Snowflake ids whose sequence is 0 are exactly what a float makes of those with a small sequence. A part without a header directly in `dt=20240101` has three integer columns.

**Open.** A changed value in a Parquet file without page checksums makes another valid file, unless it leaves the bounds of the statistics. Refusing such files would refuse the defaults of pandas and pyarrow.
`changed_id_within_the_statistics_is_refused` is an expected failure. Pandas' header `0 1` with spaces, its header `0` above seeds, and `1,234,567,2,345,678` under selected columns have the bytes of valid data, and stay assumptions.
