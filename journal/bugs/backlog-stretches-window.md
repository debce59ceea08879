# A backlog stretched the trending window

**Found** by an independent model tester.

**How it showed.** Under a load that needed longer epochs, a window of 10 s covered up to 77 s, and the status said nothing.

**Cause and fix.** The timer never made up for the epochs that it omitted. It now [seals them empty](../seal-pacing.md#keeping-the-windows-length) as far as that is cheap, and `capacity_issues` reports what remains.

**Tests:** `epochs_keep_their_rate_while_their_input_is_combined` in `gyre-input`; `long_epochs_are_a_capacity_issue_while_they_last` in `gyre-control`.
