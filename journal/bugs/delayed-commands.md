# A command ran late, twice, or on a stale view

**Found by** independent model testers: one that checked a record of clients' requests, and one that followed leads from a
design review. The stale status was finding 7 of [audit-groups.md](../audit-groups.md).

**Reproductions:** `record/paused-leader-repeats-unpin`, `record/rejected-prune-runs-after-pause`,
`record/deposed-leader-acknowledges-pin`, `leads/paused-relay-repeats-commands`, `leads/delayed-join-removes-member`,
`known/j13-paused-leader-reports-quorum`, `leads/stale-status-ends-drain-command`.

## How it showed

After a pause of the metadata leader or of an inner node of the tree, an unpin ran a second time and deleted an epoch that had been
pinned again. A prune and a removal ran after their 400. A repeated join evicted the next member at its address. A resumed leader
acknowledged a pin that did not exist, and reported `redundancy: full` for a degraded cluster.

## Causes

- Each hop queued each copy of a request as a new one. A node that changes its parent resends, so the paused parent still had a copy
  in its socket, and forwarded it whenever it resumed. Commands were called idempotent, which holds only if nothing comes between the copies.
- A leader answered from its own view whatever needed no commit: a command without effect, a refusal, the status, a rebuild's report.

## Fix

A command takes two requests (`gyre-control/src/service/commands.rs`). The first stores it on the leader and returns a ticket. The
second redeems the ticket, which runs the command once and keeps its outcome. A late copy of the first request yields a ticket that nobody
redeems. A ticket ends with the leadership, and expires on the leader's monotonic clock before the second request can time out.
The HTTP handler itself sends the second request, so a handler that is dropped for a closed connection during the first changes nothing.
If a client gives up after that and retries on another node, both attempts have tickets for equal commands, which run as one.

The leader issues a ticket, a status or a rebuild's report only after a quorum read that started after the request arrived. It
reports a change as committed when its own replica has applied it, because its feed can hold a later leader's view of the same version.
Only the client's own node declares a member lost for a removal without a quorum; a relay's copy may be a late one.

## Rejected designs

- **A term and a command count as a precondition.** Concurrent commands conflict, so 1,000 joins would take a quadratic number of retries, and
  a command that timed out could still run hours later if no other came between.
- **Command ids in the replicated state.** A new leader could then report the outcome, but it changes a stored format to save a rare 503.

## Tests

The control harness can pause a node, which keeps what is sent to it. All six tests in `gyre-control/src/service/tests/commands.rs` failed before the
fix. They pause the leader or a relay at each millisecond of a command, and check a sequential client's pins against a model under random pauses.

On real processes, unpins that a client had sent to a paused node and then abandoned deleted a later pin in 8 of 12 pauses before the fix, and in 0 of 12 after it.

## Cost

A command takes one more round trip and one quorum read; a status takes one quorum read. If the leader changes between the ticket and the reply, the
client gets 503 where the node used to repeat the command. Messages changed, stored formats did not.

## A request that a proxy delivers late

A node cannot see that a client has given up if a proxy keeps the connection open, so such a request ran after its retry or its reversal.

The commands now read a fence before each attempt, and the leader rejects a command if another with the same subject, such as one pin or one setting, has followed its fence
(`service/commands/history.rs`). Refused commands and those without effect count too. The rejected precondition above was global; subjects let 1,000 joins proceed at once. A fence per attempt,
instead of one per command, makes a stale fence an ordinary transient error, so a command still survives a change of leader.

The tests are in `gyre/tests/end_to_end/delayed_commands.rs`. **Cost:** one more HTTP request and quorum read per attempt, and a status request for a join.

## A removal or a join without a quorum

These had no fence, because only a leader issued one. A late copy could remove a member after its retry had been refused, or evict the next member at its address.

A node without a leader now issues a fence that identifies its current outage (`GET /v1/membership-fence`). The attempt declares the member lost as before, which restores the quorum, and the new
leader rejects it as stale. So only the retry runs, with a leader's fence. The node compares the fence before it declares a loss, so a copy from an earlier outage or term does nothing.

**Test:** `late_removal_or_join_from_an_earlier_outage_is_refused`. **Cost:** one more attempt without a quorum, and one more quorum read for each removal. A join's replaces its status request.

## Limit

- A request without `fence` has the same bytes as a new one. `late_copy_of_a_command_does_not_undo_a_later_command` shows that, and is expected to fail.
- A late removal can still declare its member lost while the same outage lasts, even if the operator has interrupted the command. It removes nobody.
- A retry that a node refuses without asking the leader, such as an invalid deployment, does not end the fence of an earlier attempt.
