# A test of the takeover passed only for some schedules

**Found by** a model that ran the simulator's tests after an unrelated change of the messages.

**Symptom.** `takeover_does_not_wait_for_a_slow_copy` failed. With other seeds it failed in 6 of 20 runs.

**Cause.** The test slowed the copy before it had loaded epoch 0. A takeover waits for such a copy on purpose, as `leading_copy_can_fail_right_after_the_takeover` requires, so the load
raced with the copy's replacement. The test also read the view up to 300 ms after the takeover, when the active deployment may have evicted the copy.

**Fix.** The test slows the copy 30 ms after its start, reads the view at the takeover, and runs four seeds. That passed for 40 of 40 seeds. With a controller that waits for every
instance, it failed for 39 of them.

**Later** the copy lagged too little in some schedules. The test now suspends the primary's thread until the copy has loaded, and then the copy's until the takeover.

Two more tests depended on luck. A run with zones now always fails a zone. The test of a log leader's slow disk drew each sync at random, and one in fifty then took 2.7 s, of the 3 s that
the handover may take. With constant syncs of 450 ms it passed 24 of 24 seeds.
