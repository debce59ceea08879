# Retried handshakes kept an overloaded start from ending

**Found by** [starting 1,000 nodes on one busy machine](../idle-nodes.md): two of four runs collapsed, one with 715,000 connections in 80 s.

**Cause.** A handshake that timed out after 2.5 s was repeated 50 ms later, and a server still computed the ones that their clients had abandoned. With a backlog of over 2.5 s, all of its work was wasted.

**Fix.** A server drops an accepted connection unread if its client has already closed it. A client whose socket was accepted, but whose handshake timed out, waits for a random 0.2 to 0.4 s, which doubles up to 2.5 s.
A refused or unanswered socket does not back off, so a restarted node and a healed partition are found as soon as before.

**Tests.** `abandoned_handshake_is_not_answered`, `unresponsive_peer_is_reported_and_retried_after_a_delay` and `retry_delay_doubles_up_to_the_connect_timeout`. The start of 1,000 nodes was not repeated.

**Cost.** A node that was paused for long can be dialed up to 2.5 s later. It is accepted at once if it connects by itself.
