# Unused Parquet text took 2 GB, and valid tables were refused

An independent model tester found these regressions of an [earlier fix](files-load-wrongly.md). The search for more found the wide table.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 33,000 rows with an unused text of 60 KB took 1,989 MB, and 200,000 rows with 100 short texts 1,230 MB | All text of a block was decoded before it was searched, and each value kept a slot | A column is searched 64 rows at a time, and only matches are kept. The files take 224 and 131 MB. | `unused_text_of_a_block_is_not_in_memory_at_once` |
| A file with an unused Brotli column was refused | The search needs its codec | Brotli is compiled in. Any other unreadable text column is named, with the options that skip it. | `unused_text_may_have_another_codec` |
| `u/2024/a` beside a link to `u/2024/b` was refused | The link's own path moved the table's root above `2024`, which then could hold ids | The root of the targets counts too | `link_to_a_sibling_keeps_the_root_of_the_table` |

The figures are peak resident sizes of `gyre reference` in a development build, one run each. The first file has pyarrow's pages of 60 MB, and a page is decompressed whole; with `--directed` it takes 52 MB.
Skipping long or Brotli columns was rejected, because a removal in them would load as a follow.
