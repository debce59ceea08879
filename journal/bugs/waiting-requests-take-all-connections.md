# Waiting requests took all connections

**Found by** an independent model tester of overload.

**Reproductions:** `stress/read-token-takes-all-connections`, `stress/no-token-takes-all-connections`.

**How it showed:** nodes closed every new connection, including probes and the revocation of the token in use.

| Cause | Fix | Test |
|---|---|---|
| Handlers checked the scope, after their extractors. That of `PUT /v1/pins/{epoch}` waits up to an hour, outside the limit on reads. | The authentication checks the scope by route. An unlisted route that changes something needs `admin`. | `api_requires_tls_and_a_token_with_the_scope` |
| `GET /healthz` with a declared body waited 10 s for it, and an active request was never evicted. | A connection whose handler waits for the body counts as idle, since its last byte. | `connection_that_waits_for_a_body_is_evicted_for_a_new_one` |

**Cost:** a node with all connections in use may reset the upload that has been silent longest. Nothing of it is saved.
