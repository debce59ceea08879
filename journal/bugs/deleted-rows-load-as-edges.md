# Deleted rows loaded as edges

**Found** by an independent model tester. `is_deleted=true`, `METADATA$ACTION=DELETE` and `_hoodie_operation=-D` loaded with status 0. So did `verb=unfollow` with `--directed`, and a part with only `verb=block` beside one with `verb=follow`.

**Cause.** Only names and words of event types were known, a column's first values were judged per part, and `--directed` skipped that judgment.

**Fix.** A column that marks deletions must be unset in every row, under any option. A second tester found further names, and that judging Parquet by its statistics refused files without any; the values are now read. A column that one part shows to hold types is checked in all parts, and also with `--directed`. Words for a deletion or a block count as such evidence.

To spare counts such as `tweets_deleted`, one version accepted only known prefixes, and so loaded `account_deleted`; a third tester found that. Now only a plural or a word such as `num` exempts a name.
A fourth found warehouse names such as `sys_deleted`, `deleted_yn`, `del_flag` and `active_flag`, which are now known too.

**Not fixable:** a column with an unknown name and only unknown words. It has the same bytes as a label.

**Tests.** `deleted_row_is_refused_with_any_option`, `parquet_marks_may_be_booleans_or_times` and `type_column_of_one_part_is_one_in_all`, which was an expected failure.
