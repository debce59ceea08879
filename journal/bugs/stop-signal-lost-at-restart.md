# A node that restarted itself could lose a SIGTERM

Found by a model's reading of the code. Between its decision and `exec`, a node flushes its log for up to 2 s. A signal in that time only woke a task that never ran again.
The handler now sets a flag, and the process exits instead of restarting. The signals are blocked across `exec` until the new run listens for them.
Tests: `stop_signal_prevents_a_restart` and `restarted_process_receives_stop_signals`, which restart a child process; the loss was not shown on a whole node. No cost.
