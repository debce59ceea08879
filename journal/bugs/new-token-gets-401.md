# A new token got 401 from another node

An independent model tester of the clients found this (`review-clients/new-token-gets-401`). 0.2.0 has it.

- **Symptom:** about a third of the requests that directly followed a token's creation got 401, which clients do not retry. So did all on a node that was cut off.
- **Cause:** a node rejected an unknown token by its own view.
- **Fix:** the node looks the token up again after a quorum read, and replies 503 if no quorum answers.
- **Test:** `node_that_missed_a_creation_does_not_reject_the_token`.
- **Cost:** a wrong token costs a quorum read, like a valid one. Without a quorum it gets 503 instead of 401, after that read's timeout.
