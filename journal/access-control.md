# Access control and request limits

## Loopback without credentials

`gyre up` must work with plain curl, yet a web page in a local browser must not reach it. Requiring a content type that
forces a preflight would break `curl -d` and would not protect the seal route, which has no body. Three header checks do
the job instead: a foreign `Origin`, a cross-site `Sec-Fetch-Site` without `Origin`, and a `Host` that is not a loopback
name. The last is the only sign of DNS rebinding, and is skipped when tokens are required, because a rebound page has none.

## Bounded memory

Bodies share a budget of 256 MiB. Reserving the declared length up front is simpler, but 16 idle connections could then
block all input. Memory is reserved as bytes arrive, and a body must keep up a minimum rate.

Checked by hand against a three-node cluster:

| Input | Result |
|---|---|
| 100 MiB body, or 64 MiB chunked | 413, read by Python's `http.client` after 0.06 and 0.14 s |
| Body that stops / header that stops | 408 after 10 s / closed after 30 s |
| 8 million nested arrays in an unknown field | Accepted in 0.09 s; serde_json skips without recursion |
| 80 concurrent bodies of 15 MB | 6 saved, 74 got 429; the node's peak resident memory was 716 MB |

The peak is well above the budget. The likely causes are buffers that grow by doubling, the log's copies and the allocator's
retention; it was not broken down.

A server that replies 413 and closes with unread input resets the connection, and a client that is still sending sees only
a broken pipe. Each finished connection therefore discards input for up to three seconds.

hyper has one timer for an idle connection and a slow header. Ten seconds would refuse slow headers sooner, but would close
the pooled connections of clients that do not retry, so it is 30.

## What TLS costs

Three nodes of two workers on loopback, 10 million edges, 7,500 events a second for 15 s, alternating runs, on a shared
machine with a load average of 30 to 76. Processor time of all nodes:

| | Initial load, s | Stream, cores |
|---|---|---|
| TLS | 20.8, 18.9, 19.6 | 1.64, 1.47, 1.84 |
| `--insecure` | 18.2, 20.9, 22.4 | 1.58, 1.66, 1.40 |

The difference is below the noise of about 15%. These runs do not say what it costs on one-core machines, where packets
dominate. `--insecure` keeps the tokens, so that the two variants differ in nothing but TLS.
