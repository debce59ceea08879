# Users' text ran in terminals and spreadsheets, and exports leaked

Independent model testers found all five cases.

**Terminals.** `gyre export` wrote a topic's escape sequences to the terminal, and `--json` passed U+009B on. Each command escaped the fields that it knew to be untrusted, so errors, file names and logs were not escaped either.
Every printed line and log record now passes through `escape_controls`, whose escapes are valid in JSON. An export does so only for a terminal, since a file must be exact. Logs lost their colors, which would be escaped too.

**Spreadsheets.** One that separates cells by semicolons ignores the quotes around a topic, so `a;=1+1;` had a formula. A semicolon, tab or line break now gets an apostrophe after it unless a letter or digit follows.
A JSON cell has `\u003b` for a semicolon.

**Replaced files.** An export made a private file readable by all, and a signal left its hidden temporary file. The webhook sink had its own code, which replaced a symbolic link to its position file, and so skipped epochs.
Both now use `Replacement`. It follows links, copies the owner, group, mode and access control list, and writes to a file without a name. Signal handlers were rejected, because they miss SIGKILL.
The whole content has a temporary name just before the rename. Without `O_TMPFILE`, as on NFS, it is copied there, and a signal during that copy leaves it.

**Tests.** `export_destinations.rs`, whose four tests fail with 0.4.0, `csv_text_stays_text`, and the tests of `terminal.rs` and `replacement.rs`.
