# Exporting tables

**Problem.** The export was JSON Lines with two kinds of rows and no degrees, and pandas rounded its ids through `float64`.

## Choices

Only the chosen designs were built; the alternatives were rejected by reasoning.

- **The command converts the HTTP export.** Encoding on a node would add a row group per download to its memory, and compression to the cores that the workers use. The command keeps its check of the end line, its retries and its atomic rename. The cost: `trending` downloads the account lines too.
- **Workers always send the degrees,** and the node drops them unless `degrees=true`. A separate request would need a third kind of export copy. Two varints add about 2 bytes per account to a copy (calculated, not measured).
- **A row group ends at 16 MiB of buffered values,** not at a row count, because a row of a named result can be large.
- **A named result has two columns of JSON text.** A job declares no schema, and types inferred from the rows would differ between epochs.
- **A topic in CSV gets an apostrophe** unless it is a word without digits. Guarding only `=+-@` would let `007`, `mar1` and `true` be converted. A leading apostrophe gets another, so the rule is reversible. No spreadsheet program was run.

## Measurements

20 million edges and 999,998 accounts; three idle nodes and the command on one busy 32-core machine (load average 20 to 100), at opt-level 1. Three alternating runs.

| Export | Seconds | The command's CPU seconds | Its peak memory | File |
|---|---|---|---|---|
| `--format edges` | 5.4, 9.9, 4.3 | 0.7 to 0.9 | 39 MiB | 800 MB |
| `edges`, CSV | 12.8, 12.1, 5.0 | 3.3 to 3.4 | 41 MiB | 800 MB |
| `edges`, Parquet | 9.3, 10.2, 4.7 | 3.5 to 3.7 | 79 MiB | 169 MB |
| `--format results` | 1.3, 1.4, 0.6 | 0.1 to 0.2 | 37 MiB | 85 MB |
| `accounts`, CSV | 2.3, 1.7, 0.7 | 0.6 to 0.7 | 42 MiB | 49 MB |
| `accounts`, Parquet | 2.5, 1.2, 0.8 | 0.7 to 0.9 | 79 MiB | 13 MB |

pandas 3.1.2, pyarrow 27.0.0 and DuckDB 2.0.1 read all three Parquet tables exactly, with ids up to 2^64 - 1. The manual's two CSV recipes restored topics such as `=1+1`, `NA`, `007` and `''`, and ones with quotes and line breaks.
