# A former generation was resumed from a checkpoint that nobody had compared

**Found by** a model's review of the code. It was shown in the controller's model, not on real processes.

**Cause.** When a lost holder returned during a recomputation, `resume_former_generation` committed the newest checkpoint of the former generation that every worker had saved. An ordinary commit also requires that worker 0 has
compared all epochs up to it with the stored summaries. Just after a takeover it may not have, so the state of a wrong build could have been adopted without that comparison.

**Fix.** The view records the last committed checkpoint of each former generation, and no later one is resumed. A recomputation that release 0.4.0 has started has no such record, and runs to its end.

**Test.** `former_generation_is_not_resumed_from_a_checkpoint_that_it_never_committed`.

**Cost.** The replay after such a return is longer by the checkpoints that were saved but not committed.
