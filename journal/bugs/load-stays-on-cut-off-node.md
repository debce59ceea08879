# `gyre load` does not fail over from a single cut-off URL (open)

**Found by** an independent model tester of the clients. It is a regression of the fix for [a cut-off node that trusted its view](cut-off-node-trusts-its-view.md).

**How it showed.** One of three nodes was cut off from the others. `gyre load` with only its URL and a created write token exited with status 1, and lost nothing. With the bundle's admin token, it failed over.
`gyre export` and the Python client did not fail over before that fix either.

**Cause.** A client learns the members from `/v1/status`. A node without a quorum shows that only to a recovery token, because it cannot rule out the revocation of another.

**No fix was tried.** The node would have to show the members' addresses to a token that may be revoked. List several URLs instead.

**Test.** `load_with_a_created_token_fails_over_from_a_cut_off_node`, in `gyre`'s end-to-end tests, is expected to fail. Its assertion holds with the bundle's admin token.
