# A removed origin kept its access

An independent model tester of the clients and connectors found `removed-origin-keeps-access`. After `gyre settings unset allowed_origins`, an open subscription of that origin
still received results, and a node that had been paused saved its batches.

**Cause.** `authenticate` took the origin from a request extension that `check_origin` never inserted, so no `AccessGrant` had one, and no test covered it.

**Fix.** `check_origin` inserts it. Test: `removal_of_an_origin_ends_its_admitted_requests`.

**Cost.** In a cluster without tokens, a request of a foreign page now takes a quorum read, as one with a token does.
