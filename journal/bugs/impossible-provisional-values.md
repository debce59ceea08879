# Provisional values were impossible

An independent model tester found all three. Complete results were correct.

## A rank below zero

`results/provisional-rank-wraps-below-zero`. A rank group reports a large iteration at once, and holds a small one for up to three more. So an epoch's loss reached the base worker
before the previous epoch's gain.

The base worker now learns from its own plans which epochs will report, and estimates an epoch only if the previous one has reported all of its iterations. That also replaced the
special case for an epoch that promotes a shadow. Comparing only the received reports is not enough, because the earlier epoch may have sent none. Flushing the held reports at the sender
would make a batch depend on timing. Tests: `estimate_never_has_a_loss_without_the_earlier_gain`, in which the first of 100 schedules to show the bug was the last,
and `epoch_has_no_estimate_until_the_previous_one_has_reported_its_iterations`, which needs no schedule.

## A community larger than the graph

An estimate added the epoch's finished stages to the previous epoch's later ones, so an account that moved to an earlier stage counted twice: 78,282 of 50,000.
It is now the previous size or the members found so far, whichever is larger. Only the last stage can lower it. Test: `estimated_community_keeps_its_size_when_its_members_move_to_an_earlier_stage`.

## No communities after a restore

`results/provisional-communities-are-lost-by-restart`. The previous stages and the previous top list were not checkpointed. The new estimate needs no previous stages.
Storing the list would change the state's version, and make every upgrade recompute its state. So the first epoch that changes an edge after a restore has no estimated list until its
communities are final. Test: `estimates_after_a_restore_omit_no_community`.

**Cost.** Fewer estimates in those two cases. No format changes.
