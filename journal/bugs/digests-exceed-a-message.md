# A subscription's digests could exceed a message

**Found by** reading the code, as a lead of a model's audit. It was not shown on real processes.

**Cause.** A subscription carries a digest of every epoch since the committed checkpoint, and a stalled worker repeats it five times a second. While no checkpoint is committed,
the list grows without a limit. It would first fill the sender's mailbox, and then exceed a message, so that the worker could never subscribe again.

**Fix.** The list travels in pages of 1,024 epochs, and counts only if no page is missing. A repetition during a stall omits a list of several pages. A new connection, or a sender
that announces its start, still gets all of it. Cutting the list would have left old epochs of a replay unchecked.

**Test:** `long_list_of_digests_is_sent_in_pages_and_only_when_needed`, in `gyre-execution`.

**Cost:** a new message in the unreleased wire version.
