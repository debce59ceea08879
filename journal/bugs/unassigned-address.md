# A node exited while its address was unassigned

Found by a model's reading of the code. `bind` fails before a DHCP lease, and five such exits within 10 s exhaust the start limit of `deploy/gyre.service`, so the node stays down.
It now waits with a warning, as for a name that does not resolve. Test: `listener_does_not_fail_while_its_address_is_unassigned`.
Cost: a mistyped address gives a repeated warning instead of an exit.
