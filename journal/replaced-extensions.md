# Epochs of a replaced extension

**Problem.** After another binary had replaced `bot-ring`, every query of its epochs got 409, also those of accounts, followers and exports. Every executable contains the operators that computed them.

| Option | Outcome |
|---|---|
| Store the former executable in the cluster | Nodes never copy binaries, and it would have to match every later release's formats |
| Always rebuild built-in and named results separately | Two replicas of the graph for one epoch, in the common case too |
| **Rebuild only the built-in part while no node that is up has the binary** | Chosen |

The controller decides per attempt and records it, because a worker that derived it from its own view could disagree with its neighbors. The workers run the built-in job with that version's
`[rank]` and `[trending]`, and compare its part of the stored summary. Such a replica is dropped when a node with the binary returns.

Named results still get 409. So do changes that would include one, since a feed that silently omitted them would look complete.

The reproduction `absent-binary-rebuilds-forever` expects 409 for an account, and now gets its row. It passes when it asks for a named result.
`epoch_whose_binary_is_only_on_a_down_member_has_only_built_in_results` asserts both replies.
