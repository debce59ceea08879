# Late or foreign requests undid acknowledged ones

An independent model tester found all four on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A delayed `gyre view drop` deleted the view that a later `apply` had defined, and the reverse | The routes had no fence | `GET /v1/view-fence` returns the catalog's sequence. Both clients and the dashboard send it. | `late_attempt_of_a_view_deletion_spares_the_next_definition` |
| A batch without `writer_id` got another writer's receipt, and was not saved | Its absence matched every writer, for loaders that resume | They ask for that with `any_writer=true` | `second_writer_with_equal_events_gets_a_conflict` |
| The retry of a saved deletion got 429 until its epoch was sealed | The receiving node admits a batch before the partition can recognize it | A batch whose sequence is used passes no admission check. The node looks that up before it prepares seeds or deletions, and after any refusal. | `retry_of_a_saved_batch_gets_its_receipt_before_any_admission_check` |
| `gyre up --demo` sent synthetic events into a user's graph | Nothing compared the option with the cluster | It needs the demo's producer, which the first start creates. Unlike a flag in `up.json`, that also recognizes the demos of earlier releases. | `demo_is_refused_for_a_cluster_with_another_graph` |

`every_operation_that_changes_state_checks_a_fence` sends a stale fence to 17 operations, and names the reason for each of the other ten. It compares both lists with `/openapi.json`, so
a new route fails it. The views were the only gap.

One fence covers all views, because a version per name would have to outlive the view. A concurrent change of another view costs one retry. A plain request may omit the fence, as for a setting:
earlier epochs keep a view's rule and results, so no data is lost.

Cost: one more request per change of a view, and one read of the producer per batch with seeds or deletions and per refused batch. That read delays a refusal by at most a second.
