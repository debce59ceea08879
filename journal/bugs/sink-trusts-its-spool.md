# Bugs in the fixes for long-running clients

An independent model tester found them before a release.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A truncated spool file skipped an epoch, and a flipped bit posted a wrong row | Entries had no checksum, and an empty one is valid | An entry's name has the hash of its content. A start deletes a damaged entry and its successors, and reads them from the cluster. A running webhook sink stops and says so; the Kafka sink reads the cluster. | `damaged_entry_and_its_successors_are_not_used` |
| The Python client saved a batch in another cluster that had started at a former member's address | Only the probe that selected a member compared the history | Every request to a reported member names the history, and any reply without it sends the client back to the given nodes | `test_no_request_takes_effect_on_another_cluster_at_a_member_address` |
| After one 502, it left a proxy that adds the token, and got 401 for good | A member's 401 was final | It sends the client back to the given nodes | `test_client_returns_from_a_member_that_refuses_its_token` |

**Not changed:** after a restore, the webhook sink posts the epochs that it had spooled from the former history, and then stops. A faster receiver would have had them too.
