# An interrupted `--until-end` exited with status 0

An independent model tester of the clients and connectors found `clients/kafka-until-end-signal-exits-zero`: SIGTERM gave the normal report and status 0
with 22,500 of 50,000 events saved. A signal was a normal end in both modes. With `--until-end` it is now an error that has the totals.
Test: `until_end_fails_if_a_signal_interrupts_it`.
