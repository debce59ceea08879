# Commands that need a fence

A proxy delivered an unpin without a [fence](bugs/delayed-commands.md) after the epoch had been pinned again, and the next prune deleted it (`open/05b-late-unpin`). A late
`retention.max_age` could likewise shorten a longer one.

| Option | |
|---|---|
| Require a fence for every command | Breaks every plain request, although few can delete data |
| Decide by the leader's list of recent commands | A new leader has none |
| Let the HTTP node read a fence, and then check its view | Written first, and dropped: a fence counts a command before its view is committed, so the check could miss a pin |
| Record the ambiguous cases in the view, and check them when the leader runs the command | Chosen |

`PastCommands` holds the last 1,024 epochs that were unpinned or pinned twice, and treats all earlier ones alike. It also records that a command has set `max_age`, because
the first value of a cluster without one needs no fence.

`record/deposed-leader-acknowledges-pin` unpins one epoch repeatedly, so its second unpin gets 428, and it passes with a fence. The control service's
tests of a deposed leader, in `service/tests/commands.rs`, are unchanged.

A late prune, removal or first unpin still runs without a fence. It does what its sender asked for, and undoes no later command.
