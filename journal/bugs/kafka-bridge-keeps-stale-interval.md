# The Kafka bridge waited for a timer that had been switched off

**Found by** an independent model tester of the clients and connectors. **Reproduction:** `bridge-keeps-stale-interval`.

**Cause.** The bridge read `interval_ms` only at its start. After a change to 0, a moved key waited for a seal that nobody requested. After a change from 0, the bridge still sealed epochs itself.

**Fix.** A wait for a seal reads the setting at its start and every 2 s. **Cost:** those requests.

**Test.** `waiting_bridge_requests_the_seal_once_the_interval_is_0` timed out before.
