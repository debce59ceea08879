# Readers that check no header and no row count

## A subscription resumed in a restored cluster

`EventSource` returns only the last event's id, which was the epoch, so it continued in another history (`open/12a-resume-after-restore`).

Adding the history to every id would break each reader that parses the id as a number. Only a restored cluster now sends `EPOCH@HISTORY`, and every cluster refuses an id
whose suffix is not its own. A bare id from one new cluster is still accepted by another new one at its address; `Gyre-History-Id` covers that.

## A download ended early

HTTP/1.0 ends a body by closing the connection. The node resets it after a failure, but a TCP relay turns that into a regular end (`open/12b-truncated-download`).

| Option | |
|---|---|
| Buffer the download, to send its length | Unbounded memory or disk |
| Always append an end line | Breaks existing parsers, and a reader that ignores the line still loses rows |
| Refuse with 505, unless the format has an end marker | Chosen. The reader opts in with `end_line=true`, or uses HTTP/1.1. |

The edge list's marker is the comment `# end`, so the file still loads. The clients ask for it and remove it. That replaced counting lines, and in Rust a second request for
the summary. The reset stays, because it also protects a reader that does not check the last line.

`record/http-1-0-download-looks-complete` and `stress/http10-truncated-download` now get 505 for their export, and pass with `end_line=true`.
`download_over_http_1_0_needs_an_end_marker` tests the refusal, and `gyre-server/src/connection/tests.rs` the reset.
