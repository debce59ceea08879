//! The columns that mark a row as deleted, such as `is_deleted`, `deleted_at` and `is_active`.

/// The name of a deletion mark is one of these, between any prefix and suffixes.
const DELETION_NAMES: &str =
    "deleted delete deletion removed removal unfollowed unfollow tombstone";
/// After a plural or one of these, it is the name of a count, as in `tweets_deleted`.
const COUNT_WORDS: [&str; 3] = ["num", "count", "total"];
/// These end like a plural.
const SINGULAR_WORDS: [&str; 6] = ["is", "was", "has", "status", "sys", "ss"];
/// Each of them may follow, in this order.
const NAME_SUFFIXES: [&str; 2] = [
    "at on by row flag flg ind yn datetime timestamp date time dt ts",
    "utc ms",
];
/// These take no prefix, because words such as `model` end like them.
const SHORT_DELETION_NAMES: [&str; 2] = ["del", "isdel"];
/// They take no suffix of a time, because `active_at` marks nothing.
const ACTIVITY_NAMES: &str = "active activeflag activeflg activeind activeyn iscurrent";

const NULL_WORDS: [&str; 10] = [
    "",
    "0000-00-00",
    "0000-00-00 00:00:00",
    "null",
    "none",
    "nan",
    "nat",
    "na",
    "n/a",
    "\\n",
];
const FALSE_WORDS: [&str; 6] = ["false", "f", "no", "n", "0", "0.0"];
const TRUE_WORDS: [&str; 6] = ["true", "t", "yes", "y", "1", "1.0"];

pub(super) const MARKED_ROW_REMEDY: &str =
    "delete the marked rows, or rename the column if every row is to be added";

#[derive(Clone, Copy)]
pub(super) struct RowMark {
    /// The value of the rows that are not deleted.
    pub live_value: bool,
}

impl RowMark {
    /// Returns the mark that the column with the normalized `name` holds.
    pub fn from_name(name: &str) -> Option<Self> {
        let mut stem = name;
        for suffixes in NAME_SUFFIXES.iter().rev() {
            // `deletion` ends with the suffix `on`.
            let shorter_stem = suffixes.split(' ').find_map(|it| stem.strip_suffix(it));
            stem = shorter_stem
                .filter(|_| !stem.ends_with("deletion"))
                .unwrap_or(stem);
        }
        let mut prefixes = (DELETION_NAMES.split(' ')).filter_map(|it| stem.strip_suffix(it));
        let is_deletion = prefixes.any(|prefix| {
            let ends_with_any = |words: &[&str]| words.iter().any(|it| prefix.ends_with(it));
            let is_plural =
                prefix.ends_with('s') && prefix != "ts" && !ends_with_any(&SINGULAR_WORDS);
            stem != name || !is_plural && !COUNT_WORDS.contains(&prefix)
        });
        let live_value =
            name.ends_with("isactive") || ACTIVITY_NAMES.split(' ').any(|it| it == name);
        (is_deletion || SHORT_DELETION_NAMES.contains(&stem) || live_value)
            .then_some(Self { live_value })
    }

    /// Returns whether a row with `field` is known not to be deleted.
    pub fn is_live(self, field: &[u8]) -> bool {
        let words = if self.live_value {
            TRUE_WORDS
        } else {
            FALSE_WORDS
        };
        (NULL_WORDS.iter().chain(&words)).any(|word| field.eq_ignore_ascii_case(word.as_bytes()))
    }
}
