# Commands misreported their outcome

Independent model testers found these.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `user/remove-of-contacted-node-reports-failure` | The node exited before its reply, and the command knew no other | `drain` and `remove` add the members of their first status. All other commands add them after three seconds. | `removal_continues_on_another_member_than_the_given_one` |
| `user/status-omits-redundancy-issues` | The text lacked them, and the zones | It has both | `text_has_every_warning_and_zone` |
| `deploy --job` reset omitted keys silently | A job file is complete by definition | The command prints each changed key, and marks a return to the default | `deploy_names_the_keys_that_it_changes_or_resets` |
| `view drop` failed if its first reply was lost | The retry got 404 | Both clients list the views first, and accept a 404 for one that was defined | `deletion_succeeds_if_its_first_reply_is_lost`, also in Python |
| Python 3.12.0 to 3.12.2 could not create a producer at exit | They start no thread then | The caller that waits saves the queue | `test_producer_is_created_if_no_thread_can_start`, which simulates the refusal |

**Rejected.** Discovery before every command costs a status per query, and moves it off the node that the user has named. Keeping omitted keys would make one file mean different jobs in `up` and in `deploy`.
A 404 for any retry would report a mistyped name as deleted whenever the first URL is down.

**Cost.** `view drop` sends one more request. After a lost reply it reports the open epoch, which may follow that of the deletion.
