# A failed download looked complete

**Found by** independent model testers of the request record, the clients, overload, users' reports and outside systems.

**Reproductions:** `record/http-1-0-download-looks-complete`, `clients/export-truncated-behind-nginx`, `stress/http10-truncated-download`,
`outside/export-empty-after-power-loss`, `reports/export-replaces-symbolic-link`, `clients/export-hangs-on-paused-node`.

## How it showed

Behind nginx with only `proxy_pass`, `gyre export --format edges` exited with 0 after 131,072 of 3,000,000 edges when its node was killed. With
`--output`, a power loss left an empty file, and a symbolic link was replaced. An export from a paused node never ended.

## Causes

The node signaled a failure only by omitting the final chunk. HTTP/1.0 has no chunks, so a closed connection is its regular end, and neither the edges
nor the events had an end marker. The command renamed its file without a sync and without resolving the path, and read the body without a timeout.

## Fix

- `SO_LINGER` is zero from the first byte of a reply without framing until hyper has finished it. Any earlier close, even by the kernel after SIGKILL, is a reset.
- A TCP relay turns a reset into a regular close, so the clients also check end to end: the edges against the summary's `edge_count`, and the events by a
  last line that they request with `end_line=true`.
- The Rust client probes a silent node during a download, and gives up after a further 60 s of silence in any case. An export waits 5 s before the first probe,
  because it cannot resume. `gyre export --output` starts again on the next node, at most twice.
- The output path is resolved through links, and the file and its directory are synced. A backup syncs every directory that it creates.

## Rejected designs

Refusing HTTP/1.0 breaks a default nginx, and chunks in a reply to it violate the protocol. An unconditional last line would break programs that parse every line as an event or an edge.

## Tests

`gyre-server/src/connection/tests.rs`; the export tests of `gyre-client/tests/failover.rs`; `export_writes_the_target_of_a_symbolic_link`; the Python tests
`test_truncated_*_that_end_regularly_*`. The syncs have no test in the project, because a power loss needs root.

## Cost and limit

An export of edges takes one more request. The Python client needs a node that knows `end_line`. A program that checks neither count nor last line can still be misled by an
HTTP/1.0 proxy that reaches the node through a TCP relay.
