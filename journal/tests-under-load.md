# Tests that fail only under load

## The problem

Two runs of `.ci/run` on release candidates each failed one test, and a different one each time. About 460 tests start clusters of real processes, 32 at a time.

## Causes

| Test | Found by | Cause | Change |
|---|---|---|---|
| `node_restarts_its_own_executable_after_the_file_is_replaced` | 1 failure in 120 runs | The other nodes completed the next epoch before the crashed one listened again, and the test asked it for its process id only once | `get_pid` waits for the node. 513 further runs passed. |
| `hostile_traffic_completes_within_the_memory_limit` | Simultaneous runs | Idle threads kept their free pages | [They release them](memory-limit.md) |
| `erased_account_is_in_no_archived_object` | Two hangs at a load average above 100 | Its command timed out, and the panic left the thread that seals epochs running | Such loops end with the command's thread |

At a load average of 250, with 40% of the processor time stolen, five other tests failed. Four of them passed when they were run again to get their output, which was lost. The fifth waited 60 s for 900 epochs. Their limits are unchanged.

## The order of the steps

The builds and lints ran beside the tests at a niceness of 10. That is also the niceness of a node's checkpoint and rebuild threads, so dozens of compiler threads competed with them as equals.
The workspace's tests now run alone. A lower priority for the other steps would have starved the tests among them instead.

On a machine that also ran simulator seeds and a history check, `.ci/run` then passed in 25 minutes at `bca21887`.

## Two cores

At `bca21887`, all 1,866 tests of the workspace passed in 132 groups, each confined to two cores with two test threads. Eleven groups ran at once, and their times add up to 69 minutes.
That omits the documentation tests and the build, and is not one run of `cargo test` on a machine with two cores.
