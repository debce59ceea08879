# A candidate took over before it was compared

Covers `leads/takeover-precedes-comparison` and `deploy/panicking-candidate-takes-over`. A model's design review suspected the first, and
independent model testers showed both.

## How it showed

A complete epoch just before a takeover changed its rows. A candidate that panicked in the same epoch as the failed job that it replaced became active.

## Cause

The takeover tested the retired epoch, against a target that was fixed earlier. Worker 0 could hold uncompared outputs, more epochs completed meanwhile,
and the replaced workers could still complete epochs afterwards. A checkpoint of an uncompared epoch could be committed, so a restore skipped the comparison.
The target was the last complete epoch, so a candidate never had to run the epoch that it was meant to repair.

## Fix

- Worker 0 reports its first uncompared epoch. A checkpoint is committed only before it, and the takeover needs it to be the first epoch that the
  leader has not proposed. With a timer that would never hold, so the leader stops proposing summaries once the candidate is otherwise ready
  (`summary_pause.rs`). A pause ends with the takeover, or after 1 s; that timeout doubles up to 16 s, and pauses take at most a fifth of the time.
- An offer names its generation instead of its job version, and the leader proposes only those of the active generation.
- Every worker of the candidate must have finished the first incomplete epoch, if that is sealed.

## Tests

`gyre-control/src/controller/tests/takeovers.rs`.

## Cost

The gap in completions at a takeover grows by a metadata read and a report. Reports and offers changed on the wire.

## A pause that timed out

`takeover_leaves_no_gap_in_completions` later had a gap of 1 s in one schedule. The candidate's target epoch rose by one during the pause, when the leader learned of a seal, and the workers' next
reports were a second away. It now rises only while the active job has not completed that epoch.
