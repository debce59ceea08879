# A pause or a restart made a replica forget the confirmed time

An independent model tester found the first two, which the [fixes for clock jumps](clock-jumps.md) had caused or left. The others came from replacing the pause with a restart.

| Faults | `sealed_at` 8 s after the correction | Cause | Fix |
|---|---|---|---|
| One node: a step of -1 h, a pause of 6 s, the correction | Frozen | The pause discarded the highest confirmed offset, so the correction counted as a forward step | A gap keeps that offset |
| Three nodes: all clocks 30 days ahead for 13 s, one restart, one pause | 30 days ahead | The paused replica had no confirmed offset, so the restarted one confirmed its step. With that offset kept, the upper median of two readings would still have. | Once two clocks have agreed, only a new median confirms a step. The rule of the upper median is deleted. |
| One node: a step of -1 h, a restart, the correction | Frozen | The new process knew no time but the wrong one | A step is measured from the stored `sealed_at` if that is later |
| Three nodes: all clocks 30 days ahead, and two restarts 6 s apart | 30 days ahead | Each new process trusted its clock, although the median contradicted it | A start ahead of the median counts as a forward step |

Each ran once before and once after the fix, on real processes under libfaketime. Afterwards the error was below 1 s in all four.

**Tests** in `service/tests/clocks.rs`: `correction_of_a_backward_step_is_accepted_after_a_pause` and `_after_a_restart`, `restarted_and_paused_replicas_do_not_confirm_a_step_of_all_clocks`,
and `rolling_restart_does_not_confirm_a_step_of_all_clocks`.

**Cost.**

- If most clocks were behind and are corrected, a restart of one replica after the other no longer shortens the delay of 15 minutes. Each begins that replica's delay again.
- After a restart with a clock that is behind, the corrected time lags by the interval from the last right seal to that start, if that exceeds 10 s. The lag lasts as long, and at most 15 minutes.
- After a jump of only the monotonic clock by less than 15 minutes, a forward step of up to that length is trusted at once.

**Open.** A simultaneous start with most clocks ahead has the same inputs as one after an outage, and `sealed_at` may not decrease. Two more remedies failed on paper:

| Remedy | Why not |
|---|---|
| Treat the time since the last stored seal as a forward step | Every outage would make `sealed_at` wrong for up to 15 minutes |
| Refuse queries by time while `sealed_at` is in the future | The node that answers knows only its own clock, so one clock that is behind would refuse right answers. The error would also end while the stored times stay wrong. |
