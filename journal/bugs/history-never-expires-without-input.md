# Expired history kept input refused

**Found** by an independent model tester.

**How it showed.** After a burst of messages or follows had filled the memory, input stayed refused long after their undo logs had expired.

**Cause.** The trending lists, the communities and the account directory expired state only when they ran, which needs input.

**Fix.** `OperatorBuilder::run_periodically` runs them every 64 epochs. The epoch's number decides, so both copies agree.

**Test:** `history_expires_without_input`, in `gyre-social`.
