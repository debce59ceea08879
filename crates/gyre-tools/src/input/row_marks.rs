//! The columns that mark a row as deleted, such as `is_deleted`, `deleted_at` and `is_active`.

/// The name of a deletion mark ends with one of these, optionally before a suffix.
const DELETION_NAMES: [&str; 4] = ["deleted", "removed", "unfollowed", "tombstone"];
const NAME_SUFFIXES: [&str; 7] = ["", "at", "on", "flag", "date", "time", "ts"];
const ACTIVITY_NAMES: [&str; 3] = ["active", "isactive", "iscurrent"];

const NULL_WORDS: [&str; 8] = ["", "null", "none", "nan", "nat", "na", "n/a", "\\n"];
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
        let is_deletion = (NAME_SUFFIXES.iter().filter_map(|it| name.strip_suffix(it)))
            .any(|stem| DELETION_NAMES.iter().any(|it| stem.ends_with(it)));
        let live_value = ACTIVITY_NAMES.contains(&name);
        (is_deletion || live_value).then_some(Self { live_value })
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
