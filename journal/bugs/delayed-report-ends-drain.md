# A delayed report ended a drain

**Found by** an independent model tester, from a lead of the design review. **Covers** `leads/stale-report-ends-drain`.

**How it showed.** A paused relay resumed and forwarded a report of a node's former process. The drained node became `up`.

**Cause.** Incarnations are random numbers, so the controller took any other incarnation for a later one. It ignored the previous one for only
one failure timeout.

**Fix.** A report states the drain that its sender's view contains. A process that ended before the drain cannot have seen it, so only a later
one ends it, also under a new leader. Each report of the current incarnation also extends the time for which the previous one is ignored.

**Test.** `delayed_report_of_an_earlier_process_does_not_end_a_drain`. The script is a race, and passed in its one run on the unfixed release.
