# A stopping node could answer a subscriber with 500

**Found** by `subscription_and_page_cursor_fail_after_a_restore_but_not_after_a_restart`, once, on a busy machine.

**Cause.** At the shutdown, the task that follows the announcements was dropped before a request that waited for one. The request panicked, and its client took the 500 as final.

**Fix.** The request waits until it is dropped too, so the client sees a closed connection and retries.

**Test.** `wait_for_an_announcement_stays_pending_while_the_node_stops` drops the sender first, and panics without the fix.
