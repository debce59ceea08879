# A file of deletions loaded as follows

**Found by** an independent model tester.

**How it showed.** Rows with `op=delete`, `action=block` or `type=UNFOLLOWS` loaded as follows with exit status 0. So did `kind` with both `FOLLOWS` and `UNFOLLOWS`, and `dir` with `out` and `in`.

**Cause.** Any constant value was a relation unless a list of bad words had it. [Each fix](reverse-direction-loads-as-relation.md) had extended such a list, and each tester found the next word.

**Fix.** A type column may hold only known good words, so a gap in a list now refuses a file instead of misreading it. The lists of reverse directions and misspellings are deleted.

| Question | Rule |
|---|---|
| Which columns are type columns? | Those with a name such as `type`, `kind`, `op` or `dir`, also as in `follow_direction`. Any other, also without a header, whose first rows have at most eight values, if one is `follow`, `add`, `insert` or `out`, or contains `unfollow`. |
| What may they hold? | A direction, or one known relation or addition |
| A Parquet type without words, such as Boolean? | Refused, as in text |
| Seeds? | An event must be an addition. A `type` describes the account, and is free. |

| Rejected | Why |
|---|---|
| Match removals by their stems | `block`, `d` and other languages have none in common |
| Refuse every unknown column of text | Refuses labels, names and notes |
| Any name that ends in `type` | Refuses `source_type` and `device_type` |
| Any value that contains `follow` | Refuses `dataset=twitter_followers` |

**Tests:** `input/tests/type_columns.rs`. Older tests that loaded `BOTHERS`, `indirect` or `redirect` as relations now use known ones, and `remove` is refused as unknown instead of as a second relation.

**Cost.** An unknown relation, such as `ACTED_IN` or `type=1`, needs `--directed` or `--undirected`. The words are not part of a load's identity.

**Limits.** A column with neither a known name nor a known word is ignored, such as `is_deleted=true`. `--directed` and `--undirected` declare every row an edge, also with `op=delete`; only Gyre's own events are still refused.
