# Uncommitted parts, attributes and a rewritten file loaded with status 0

An independent model tester found all three.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A failed Databricks job's parts, a table with `_temporary` given as `table/*`, and Hive's superseded `base_N` loaded | Only the entries of a listed directory were checked, and only for `_temporary` | Every directory of a part's table is checked for each writer's markers. The layouts are handmade; neither Spark nor Hive was run. | `uncommitted_table_is_refused_at_every_depth` |
| `user_id,followed_id,source` loaded the attribute as the source | Known names skipped all checks of ambiguity | Bare names are refused beside as many other columns with an account's name and an id suffix | `known_name_of_an_attribute_selects_no_column` |
| A file that was truncated during the upload loaded in part | Its length and time were compared only at the opening | They are compared after each block, and at the end | `file_that_is_truncated_during_the_upload_is_an_error` |
