# Partition directories `x=out` and `x=in` both loaded as follows

**Found by** a model that reviewed the changed tests, from the code.

**How it showed.** A table with `status=follow/` beside `status=user_unfollowed/`, or `x=out/` beside `x=in/`, loaded every row as a follow. The same values in a file's column were refused. A column `action` that held only `r` also loaded.

**Cause.** A file's column is a type column by its name or by its values, but a partition was one only by its name. `r` was listed as an addition because Debezium marks the rows of a snapshot with it.

**Fix.** The listing applies the rule for values to each key, over all parts. `r` is an unknown word, so Debezium's snapshots need `--directed`.

**Tests.** `partition_of_types_is_read_as_a_type_column` and `unknown_word_is_refused_until_an_option_declares_all_rows_to_be_edges`.

**Afterwards,** a model tester found two needless refusals, which are fixed: a directory above the table, such as `job=unfollow_cleanup/`, and the partition of missing values, `__HIVE_DEFAULT_PARTITION__`.
It also found that a file's column is judged per part, so a part with only `verb=block` loads beside one with `verb=follow`. That is open: `type_column_of_one_part_is_one_in_all` is expected to fail.
