# Input files as people save them

I generated 291 variants of ten sample files (edge lists in five formats, seeds, events, hosts and a job file) with other
encodings, line ends, separators, titles and number formats, and ran each through the real commands.

| Finding | Change |
|---|---|
| A hosts or job file with CR line ends was refused, with a misleading message for hosts | All hand-written files go through the edge lists' decoder, which also gives them UTF-16 |
| `1,234,567` was refused without a remedy | The message names digit grouping |
| Topics in NFD count separately from NFC | None: topics are compared as bytes, by contract |
| Terminal color codes before `%%MatrixMarket` turn it into a title, so a symmetric file loads in one direction | None: no tool writes that, and the skipped row causes a warning |

The variants missed the one real misread, because their seeds file had two columns. In a file of one column, a
spreadsheet with a decimal comma writes `1,23E+18`. The reader tried the comma as a separator and took account 1; it did
the same to `1,234,567`. A row that is one formatted number is now an error, unless a header or `--seed-column` shows
that there are several columns.

An id that was rounded to 15 digits and written in full looks valid. If all long ids of the first block end in zeros
there, and those are at least three digits in total, the reader warns. It is not an error, because some id schemes do end
in zeros.

`gyre up --edges` lacked the column options and `--undirected`, which only `load` and `reference` had.

## Large files

These are processor seconds for the validating pass of a release build, three runs each. The machine was busy, so wall
times say little. Time is linear in the size, and no format needed work.

| File | Size | Processor time |
|---|---|---|
| 2 million edges with 19-digit ids | 80 MB | 0.26 to 0.28 |
| 20 million edges | 800 MB | 2.5 to 2.7 |
| The same, gzipped | 340 MB | 5.9 to 6.1 |
| The same, quoted, with semicolons and a third column | 1,020 MB | 3.2 to 3.7 |
| The same in UTF-16 | 1,600 MB | 3.1 to 3.5 |
| 1.5 million events | 110 MB | 0.19 to 0.21 |

## Guessing less

Fifteen exports of common tools (pandas, R, Gephi, Neo4j, Spark, NetworkX) were misread or refused without their cause.
The rule "otherwise the first two columns" took row indexes for sources, with at most a warning.

| Option | Verdict |
|---|---|
| Refuse extra columns unless a header or an option names the ids | Certain, but refuses SNAP's `source target time`, a promised form |
| Score the columns by their values | Still a guess, and harder to predict |
| Keep the default, and refuse on any evidence of another reading (chosen) | Four of the fifteen are read correctly and eleven are refused with a remedy |

A first column that counts the rows is such evidence, except that small paths and rings look the same, so rows that
chain are exempt. Two stray quotes and a real multi-line field are the same bytes, so no parser can tell them apart; the
reader refuses only if the joined lines are valid rows, and `--quoted-newlines` settles it. An adjacency list of constant
degree without a header leaves no evidence.

Counting the fields of every row has a price: 3 million rows of three columns take 1.84 to 1.88 processor seconds instead
of 1.01 to 1.27 (`gyre reference`, test profile, busy machine, three alternating runs). Selected columns skip that check.

The variants of the new samples found one more misread: a first row whose ids were grouped with no-break spaces was
skipped as a header.

## The identity of a load

Producer names held a hash of the first 512 KiB, so two files with the same start shared their producers. They now hold
a hash of all encoded batches, which also covers `--undirected` and the column options. For that, and to count Matrix
Market entries, every shard parses the whole file in its first pass, and a pipe is first copied to a temporary file.
`--generate` had the same fault with its first edge, and hashes its whole configuration. `gyre send` was not affected:
its cursor is a hash of every batch so far.
