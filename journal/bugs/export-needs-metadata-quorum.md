# Exports and the log could not be read without a metadata quorum

An independent model tester of the clients found this regression of `revoked-token-takes-effect.md` (`review-clients/export-needs-metadata-quorum`).

- **Symptom:** with tokens and two lost metadata replicas, `gyre export` and `GET /v1/events` got 503, although the log and the workers were healthy.
- **Cause:** only a read with `allow_stale=true` skips the confirmation of its token. Neither that route nor the command line had the parameter.
- **Fix:** `GET /v1/events` accepts `allow_stale`. `gyre export` and `gyre query` have `--allow-stale`, through `Client::with_stale_reads`.
- **Test:** `node_without_a_metadata_quorum_refuses_writes_and_answers_stale_reads`.
- **Cost:** a node that is cut off shows its events to a token whose revocation it has missed, as it does its results.

## `gyre query --allow-stale provisional` ignored the flag

An independent model tester found it. The provisional routes had gained a quorum read, and had no parameter to skip it. All three accept `allow_stale` now, and the Rust client passes it.
The test of stale reads in `access/revocation.rs` runs the command without a quorum.
