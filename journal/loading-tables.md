# Loading Parquet and part files

Spark, DuckDB and pandas write a table as Parquet or as a directory of parts. `gyre load` took one text file, so users had to convert and concatenate, and
a concatenation has headers among its rows.

## The identity of a load

The name of a load's producers contains a hash of its batches, and a batch's index decides which shard sends it. I considered three designs for several files, and built the last:

1. One load per file. A table of 2,000 parts would leave at least 8,000 named producers, and each small file's only batch would go to shard 0.
2. One load, in the order of the arguments. A shell sorts a glob by locale, so two machines could number the batches differently. Each would succeed, and some edges would be missing.
3. One load, ordered by each part's own hash, without the empty parts. Order does not matter to a set of follows. The hash of a single part is the load's, as before:
   after 0.3.0 had loaded two text files, this build saved no event of either.

## Decisions

- Parquet is read through the library's column readers, without Arrow, a page at a time. Other columns are decoded only if the column rule depends on their values.
  Blocks have 32,768 rows and span row groups, so small row groups do not give small batches.
- Parts are read one after another, each on all cores. Validating several at once would multiply the blocks in memory. Parts of one block therefore use one core.
- Files are reopened for the second pass, since a table may have more parts than the process has descriptors. A changed length or modification time is an error.
- Skipping `_delta_log` like any other name with an underscore would load deleted rows, so such a table is refused.
- A partition column is missing from the files. With `src=1/`, a headerless `dst,time` would read as an edge, so the column rule counts an integer partition as a column.

## Measurements

These are three runs of `gyre load --initial --shard N/50`, which validates 20 million edges with random 64-bit ids and reads them again. It ran with four parser threads,
in the development profile, on a busy machine.

| Input | Size | Seconds | Peak memory |
|---|---|---|---|
| CSV | 813 MB | 1.8 to 2.0 | 78 MiB |
| CSV with zstd | 401 MB | 4.2 to 5.3 | 82 MiB |
| Parquet from DuckDB | 320 MB | 0.75 to 0.88 | 83 MiB |
| Parquet with one row group | 320 MB | 0.85 to 0.99 | 84 MiB |
| 2,000 Parquet parts | | 2.2 to 2.6 | 48 MiB |

The whole Parquet file loaded into one node in 1.9 s. One table of 70,000 edges, written in 24 ways by pandas, pyarrow and DuckDB, gave the same reference summary as its CSV.
Of 1,096 single flipped bits in a small uncompressed file, none caused a panic or a hang, and 620 were accepted: Parquet detects a changed value only if the writer has stored page checksums.
