# A member did not return at a new address

Found by an independent model tester, with a network namespace per node. After each of three nodes had moved to a new IP address in turn, the third stayed `down`. There were two causes:

- A node did not store a view that changed only an address, so the last one to move knew no other's address. Storing it was not enough.
- A node refused the member's connection as a duplicate of its own attempt at the former address. That address drops packets, so an attempt was always in progress. On loopback it
  resets them, which is why the end-to-end test passed. An attempt now counts only if it goes to the address in the member's hello.

Tests: `change_of_an_address_is_a_change_of_membership`, `peer_connects_from_a_new_address_while_its_former_one_is_silent`.
