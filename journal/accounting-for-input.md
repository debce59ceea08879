# Every part of an input is loaded, provably no edge, or refused

The readers of 0.4.0 had a rule for [selecting columns](edge-list-rule.md), but none for what they left out. [Eleven misreadings](bugs/files-load-wrongly.md) followed from that.
Each way of leaving something out now has one check.

| Left out | Check | Where |
|---|---|---|
| A comment or a title | It has no control characters, and does not read as a row | `delimited/skipped.rs` |
| A column in a directory's name or in pandas' metadata | It joins the schema, and the selection must not change | `Columns::may_have_ids_in` |
| The values of a type column or directory | One relation in the whole load, and no other event | `edge_type.rs` |
| The directories above a path | They are listed as those below it are | `directory.rs` |
| A part without rows | It has a header if any other part has | `parts.rs` |
| The bytes that a Parquet footer does not name | No other file starts early enough to explain them | `parquet/footer.rs` |

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Which unknown headers allow the first two columns? | All but a list of misleading names, which loaded `user,age`. None, which refuses `node1,node2` and `user_id,friend_id`. | Names of accounts, or numbered ones, in ascending order |
| Several relations under `type`? | A warning: `add` and `remove` would still load. A list of words for removals has no end. | Refused until `--directed` or `--undirected` |
| A pandas index? | Moving it first, as in CSV. That silently reverses the edges of everyone who passes `--source-column 1`. | It is never selected by position after another column |
| `#rust,3,4` under a header with text first? | Data, as RFC 4180 has it. A row that someone commented out would load. | Refused until `--comments`, unless quotes show fields |
| What does `--header true` skip? | The first row. The option also reaches parts without a header, which would each lose an edge. | Column numbers, or a size line that is then checked |
| A first row `0 1`? | Refusing it with spaces too. Many published edge lists start so. | Refused only as the first line, with another separator |
| Where can a concatenated Parquet file start? | In the gap before the footer. If the last file has longer text columns, the boundary lies within a column that is never read. | At an offset of at most the gap's length |

## Measurements

One table of 70,000 edges was written in 29 valid ways by pandas, pyarrow, fastparquet, DuckDB, polars and NetworkX. 28 load as before, and the one with pandas' header `0,1`, which had loaded an extra edge, is refused.
Of 120 small zlib and Snappy files with selected columns, 0.4.0 accepted 19, and this build none. Of 1,122 single flipped bits in a Parquet file without checksums, 339 changed the edges silently.
With the check against the column statistics, 118 do.

Variants of sample files found two misreadings in my first version: a spreadsheet's row of totals, and `friend_id,user_id`.

These are processor seconds of `gyre load --initial --shard N/50`, three times each and alternately, in the development profile, with four parser threads at a load of about 80.

| File | 0.4.0 | New |
|---|---|---|
| 6 million rows of 19-digit ids, 245 MB | 2.28 to 2.37 | 2.34 to 2.55 |
| 15 million rows of 7-digit ids, 237 MB | 3.93 to 4.08 | 4.00 to 4.43 |
| 3 million rows of five columns with quotes and a type, 223 MB | 3.28 to 3.57 | 2.41 to 2.76 |
| 20 million rows of Parquet, 320 MB | 3.23 to 3.41 | 3.56 to 3.61 |

The third file no longer normalizes its relation in each row.
