# The same-origin check ignored the scheme

**Found by** an independent model tester. It has no script.

A page of `http://alpha` passed for the API's own origin `https://alpha`, because only the `Host` header was compared.

The scheme must now match the node's. That alone would refuse the dashboard behind a proxy that terminates TLS, so `Sec-Fetch-Site`, which browsers send to HTTPS and loopback
URLs, decides where it is present. The test is `origin_with_another_scheme_is_foreign`.

**Cost:** a plain HTTP proxy on another host name than a loopback one, in front of nodes with TLS, needs its origin in `allowed_origins`.
