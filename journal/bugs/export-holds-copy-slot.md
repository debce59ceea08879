# A hedged or timed-out export held a copy's slot

**Found by** a model's audit of the code. Its two other leads were false: an export accounts for its epoch's age, and a canceled request frees its slot.

**Symptom.** After a large export had got 503 from a paused worker 0, others got 429 for hundreds of epochs.

**Cause.** Nothing deleted a reservation whose request timed out and ran later. A deletion was also sent only once, and to one instance, whereas a hedged request creates the copy on two.

**Fix.** A failed reservation is deleted too. A deletion goes to all instances of the worker, and is repeated up to 20 times while one is unavailable.

**Tests.** `export_whose_reservation_times_out_frees_its_slot`, which failed without the fix, and `query_of_all_instances_reaches_both_copies_of_a_worker`.

**Cost.** One more query per second copy, and one per refused export. The copy of a node that crashes during its export still has to expire.
