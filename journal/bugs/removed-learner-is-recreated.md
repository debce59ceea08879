# A removed learner created and deleted its replica 45 times

**Found by** a run at full size, in which the controller cancelled the move of a replica.

## How it showed

For seven seconds after the removal, the node logged `deleting a replica that is no longer a member` about six times a second.

## Cause

Every append that arrives without a replica creates one. The leader released all paced appends to a node that was no longer a learner, even if it had been removed instead of promoted.
The log does not show how many of the 45 had already been queued in the transport.

## Fix and test

The leader discards the appends to a removed learner. `removed_learner_gets_none_of_the_waiting_appends` fails without that.
