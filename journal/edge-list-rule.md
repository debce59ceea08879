# Values never select columns

The reader of 0.3.0 took the first two columns unless something suggested another reading. Each misread file had added a test for such evidence, and twelve more layouts
were still misread: `101,1,2` may start with a key or end with a weight, and the bytes are the same. SNAP's direction and the row counts of SNAP and KONECT were ignored.

Now options, a format or a header select the columns. Values can only refuse a file. The rules are in [input files](../docs/input-files.md).

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Which columns apply without names? | The only two with integers: `alice bob 3 1700000000` would load a weight and a time | The first two, or a refusal |
| When could a column hold ids? | If all its values are ids: one `NULL` would hide it. If any is: weights `0.5` and `1` would be refused. | It has an integer and no fraction |
| May a comment select columns? | Yes: `# from sender to recipient` above four integers selects 1 and 3 | It only confirms the default order or carries the options' names |
| Unknown names above two columns? | Refuse all, which includes `user_id,friend_id`. Accept all, which reverses `user,followed_by`. | Refuse a key's name, a name of the other column, and unknown forms of `follow` |
| A missing id before text, as in `5  2020 b c`? | The field count alone, which is right here | If the first row has text and single spaces, each space separates. In aligned text, a column of numbers must keep them. |
| Tabs and spaces mixed in two columns? | Tried accepting them, which read `<tab>3<tab>4` as an edge | The first row's separator only |
| Other values under `Type`? | Refuse all, which includes every Neo4j export | They are relations, unless they resemble a direction or the column has directions |
| Check declared node counts? | It takes memory for every id, and isolated nodes have no row | Only row counts |

The KONECT handbook defines its count as the number of data lines, makes the third and fourth column optional, and uses `-1` for a removal in a dynamic network. Hence KONECT rows may differ in length,
and dynamic files are refused. SNAP writes "each unordered pair of nodes is saved once" above directed graphs too, so only the first word of that line counts.

## What it gained and what it did not

The table reader went from 1,900 lines to 1,568, much less of a cut than I expected. About 780 lines split rows, parse ids and declarations, check rounding and make events, under any rule.
The rule also does not say where the data starts, and telling titles from malformed rows remains a heuristic (`preamble.rs`).

Three ambiguities remain. With columns selected by index, `1 234 567  7 654 321` and `1,234,567, 2,345,678` are six columns; 0.3.0 refused them, and now only the default does.
In columns aligned with spaces, text of two words can hide a missing id if no number shifts out of its column. Two columns with unknown names, such as `user,age`, are an edge list.

Comparing both readers on the old tests' files and on 8,000 random ones found cases that I had lost: `id,user_id`, a header with more fields than its rows, and a header that contradicts KONECT's order.
Variants of sample files found that `friend_id` contains `endid`, and that `DIRECTED` beside `UNDIRECTED` was refused.

## Speed

These are processor seconds of `gyre load --initial --shard 0/50`, which validates the whole file and reads it again. The release builds ran alternately, three times each, or twelve with gzip,
on a busy 32-core machine.

| File | 0.3.0 | New |
|---|---|---|
| 6 million rows of 19-digit ids, 239 MB | 2.09 to 2.49 | 1.81 to 1.92 |
| 15 million rows of 7-digit ids, 233 MB | 3.26 to 3.49 | 2.79 to 2.90 |
| 3 million rows of five columns with quotes, 274 MB | 2.98 to 3.19 | 2.54 to 2.59 |
| The first, gzipped, with the same decoder | 4.17 to 5.44 | 4.33 to 5.36 |
| The same with zlib-rs (chosen) | 3.86 to 4.83 | 2.79 to 3.91 |

With the same decoder, the median wall time for gzip rose from 2.7 to 3.4 s. I did not find the cause; the two readers alone, built alike, took the same time. Decompression is serial,
and zlib-rs lowered the median from 3.9 to 3.0 s in a later series. Both readers gave the same fingerprint for all four files, and a load of 0.3.0 was recognized as already saved.
