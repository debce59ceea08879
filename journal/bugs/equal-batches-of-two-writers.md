# Two writers of one producer both got a receipt for one batch

**Found by** an independent model tester of the clients.

**Symptom.** Two producers of one name sent equal events with the same sequence. Both got a receipt, and only the first batch and cursor were saved.

**Cause.** A retry was recognized by its sequence and the hash of its events, which say nothing about the sender.

**Fix.** Each producer object of the Rust and Python clients draws a `writer_id` and passes it with every attempt. The log stores it XORed into the lower half of the hash,
so no stored format changes. A request without one compares only the upper half, which keeps `repeat_last_batch` working after a restart. `gyre send` and `gyre load` pass none: two
runs over the same input are meant to save it once.

**Rejected: marking the receipt of a duplicate,** so that a first attempt could raise the conflict. A node and a proxy repeat requests too, so a first attempt can get its own
duplicate, and a retry still could not tell whose batch was saved.

**Tests.** `second_writer_with_equal_events_gets_a_conflict`, and `test_second_writer_with_equal_events_fails` in Python, which had been expected to fail.

**Cost.** A restarted writer whose last batch was still in flight gets `sequence_conflict` even for equal events, and must open the producer again. Without `writer_id`, a reused sequence with
other events is missed with a probability of 2^-32 instead of 2^-64. Two plain HTTP writers that pass no id send the same bytes as a retry, so nothing can tell them apart.
