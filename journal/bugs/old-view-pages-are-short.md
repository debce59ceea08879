# Pages of a view at a recent epoch outlasted it

**Found by** an independent model tester of results: `results/view-group-of-recent-epoch-gets-503` and `results/short-page-of-grown-view-gets-503`.

**Cause.** A page had 8,192 entries divided by the later epochs that had changed any view, so about 30. And it ended once one undo log had supplied `limit` keys, so `limit=2` skipped later accounts two at a time.

**Fix.** A request merges the undo logs, and ends after 8,192 entries of them, whatever its `limit`. The names of a page are looked up together, so each page of an undo log is decoded once.

**Tests.** `pages_of_an_old_epoch_have_their_full_length_if_later_epochs_change_other_keys` and `short_page_skips_the_accounts_of_later_epochs_in_few_requests`.

**What remains.** A listing still passes over the keys that later epochs have added in its range.
