//! The rule that selects the id columns of a table in any file format.
//!
//! Options select them, else the format, else the header. Otherwise they are the first columns, and
//! the table is refused if another could hold ids, or if a header does not name accounts there. Values
//! never select a column.

use std::str::FromStr;

use gyre_model::AccountId;

use super::quote_excerpt;

const SOURCE_NAMES: &[&str] = &["source", "src", "from", "follower", "startid"];
const TARGET_NAMES: &[&str] = &[
    "target",
    "dst",
    "destination",
    "to",
    "followee",
    "followed",
    "following",
    "endid",
];
const SEED_NAMES: &[&str] = &["seed", "account", "user"];
const KEY_NAMES: &[&str] = &["id", "index", "idx", "key", "pk", "row", "unnamed0"];
/// One of each may follow a known name, as in `from_user_id`.
const NOUN_SUFFIXES: [&str; 6] = ["", "node", "vertex", "user", "account", "person"];
const ID_SUFFIXES: [&str; 6] = ["", "id", "uid", "nid", "idx", "index"];
/// Further nouns for an account.
const ACCOUNT_NOUNS: [&str; 3] = ["member", "profile", "who"];
/// Nouns for the account that another one has chosen, which is not the source.
const RELATIVE_NOUNS: [&str; 6] = ["friend", "neighbor", "neighbour", "contact", "peer", "whom"];

/// The number of rows that show whether a column could hold ids.
pub(super) const SAMPLE_ROW_COUNT: usize = 1000;

/// The selected values of a row.
#[derive(Clone, Copy)]
pub(super) struct IdRow<const N: usize> {
    pub ids: [AccountId; N],
    pub is_undirected: bool,
    /// Whether the row starts as a spreadsheet's row of sums does.
    pub has_total_label: bool,
}

/// What a file says about its columns.
#[derive(Clone, Default)]
pub(super) struct Schema {
    /// The result of [`normalize_name`] for each column, or empty without a header.
    pub names: Vec<String>,
    /// For each column, whether it could hold ids.
    pub could_hold_ids: Vec<bool>,
    /// Whether the format defines the first columns as the ids.
    pub has_declared_columns: bool,
    /// The columns that the writer has moved from the start of the table to its end.
    pub moved_indexes: Vec<usize>,
}

impl Schema {
    pub fn describe_column(&self, index: usize) -> String {
        match self.names.get(index) {
            Some(name) => format!("column {} ({})", index + 1, quote_excerpt(name.as_bytes())),
            None => format!("column {}", index + 1),
        }
    }
}

/// Returns whether the `numbers` of a column's sample include an integer and no fraction. Text and
/// empty fields do not count against a column, because they may stand for missing ids.
pub(super) fn could_be_ids(numbers: impl Iterator<Item = f64>) -> bool {
    let mut numbers = numbers.peekable();
    numbers.peek().is_some() && numbers.all(|number| number.fract() == 0.0)
}

/// Returns `name` without letter case, spaces and punctuation.
pub(super) fn normalize_name(name: &[u8]) -> String {
    let mut name = String::from_utf8_lossy(name).to_lowercase();
    name.retain(char::is_alphanumeric);
    name
}

fn is_name_suffix(text: &str) -> bool {
    (NOUN_SUFFIXES.iter())
        .filter_map(|noun| text.strip_prefix(noun))
        .any(|suffix| ID_SUFFIXES.contains(&suffix))
}

/// Returns whether `name` is a noun for an account, an id, or both, as `friend_id` is.
fn is_account_name(name: &str) -> bool {
    let id_suffix = (NOUN_SUFFIXES
        .iter()
        .chain(&ACCOUNT_NOUNS)
        .chain(&RELATIVE_NOUNS))
    .filter_map(|noun| name.strip_prefix(noun))
    .find(|suffix| ID_SUFFIXES.contains(suffix));
    id_suffix.is_some() && !name.is_empty() && (name == "id" || !KEY_NAMES.contains(&name))
}

/// Returns `name` without the digits that number it, as in `node1` or `_c0`.
fn strip_digits(name: &str) -> String {
    name.replace(char::is_numeric, "")
}

/// Returns whether two names differ in one character that does not count upwards, as in `node2,node1`.
fn is_descending(first: &str, second: &str) -> bool {
    let differences = Vec::from_iter(first.bytes().zip(second.bytes()).filter(|(a, b)| a != b));
    first.len() == second.len()
        && matches!(differences[..], [(a, b)] if b.checked_sub(a) != Some(1))
}

/// A column as the user names it: by header, or by index counted from 1.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum ColumnSelector {
    /// The index, counted from 0.
    Index(usize),
    /// The result of [`normalize_name`].
    Name(String),
}

impl FromStr for ColumnSelector {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.parse::<usize>() {
            Ok(0) => Err("column indexes count from 1"),
            Ok(number) => Ok(Self::Index(number - 1)),
            Err(_) => Ok(Self::Name(normalize_name(text.as_bytes()))),
        }
    }
}

/// A column that a reader needs.
#[derive(Clone)]
pub(super) struct Column {
    /// Its name in messages and in the option `--ROLE-column`.
    pub role: &'static str,
    known_names: &'static [&'static str],
    selector: Option<ColumnSelector>,
}

impl Column {
    fn new(
        role: &'static str,
        known_names: &'static [&'static str],
        selector: Option<ColumnSelector>,
    ) -> Self {
        Self {
            role,
            known_names,
            selector,
        }
    }

    fn get_selected_index(&self) -> Option<usize> {
        match self.selector {
            Some(ColumnSelector::Index(index)) => Some(index),
            _ => None,
        }
    }

    pub fn has_selector(&self) -> bool {
        self.selector.is_some()
    }

    /// Returns whether `name` is the selected name or, without one, a known name.
    pub fn has_name(&self, name: &str) -> bool {
        match &self.selector {
            Some(ColumnSelector::Name(selected_name)) => name == selected_name,
            _ => (self.known_names.iter())
                .filter_map(|known_name| name.strip_prefix(known_name))
                .any(is_name_suffix),
        }
    }

    fn is_mentioned_in(&self, name: &str) -> bool {
        self.known_names.iter().any(|&known_name| match known_name {
            // Neo4j's APOC names its columns `_start` and `_end`.
            "startid" | "endid" if known_name.strip_suffix("id") == Some(name) => true,
            // These are also parts of `actor` and `friend_id`.
            "to" | "endid" => name.starts_with(known_name),
            _ => name.contains(known_name),
        })
    }

    /// Returns the selected index, or else that of the only one of `names` that matches.
    fn find_index(&self, names: &[String]) -> Option<usize> {
        let mut indexes = (0..names.len()).filter(|&index| self.has_name(&names[index]));
        (self.get_selected_index()).or(indexes.next().filter(|_| indexes.next().is_none()))
    }
}

/// The columns that a reader needs, in their default order.
#[derive(Clone)]
pub(super) struct Columns<const N: usize>(pub [Column; N]);

impl Columns<2> {
    pub fn for_edges(source: Option<ColumnSelector>, target: Option<ColumnSelector>) -> Self {
        Self([
            Column::new("source", SOURCE_NAMES, source),
            Column::new("target", TARGET_NAMES, target),
        ])
    }
}

impl Columns<1> {
    pub fn for_seeds(seed: Option<ColumnSelector>) -> Self {
        Self([Column::new("seed", SEED_NAMES, seed)])
    }
}

impl<const N: usize> Columns<N> {
    /// Returns the index of each column in a table with `schema`, or the reason to refuse it.
    pub fn select_indexes(&self, schema: &Schema) -> Result<[usize; N], String> {
        let names = &schema.names;
        let named_indexes = self.0.each_ref().map(|column| column.find_index(names));
        let is_named = !schema.has_declared_columns && !named_indexes.contains(&None);
        let mut indexes = self.get_default_indexes(names);
        for (position, column) in self.0.iter().enumerate() {
            match (named_indexes[position], &column.selector) {
                (Some(index), selector) if is_named || selector.is_some() => {
                    indexes[position] = index
                }
                (_, Some(ColumnSelector::Name(name))) => {
                    return Err(format!(
                        "no header with as many fields as the rows has exactly one column {name:?}"
                    ));
                }
                _ => {}
            }
            if indexes[position] >= schema.could_hold_ids.len() {
                let number = indexes[position] + 1;
                return Err(format!(
                    "the row has no column {number} for {}",
                    column.role
                ));
            }
        }
        if N > 1 && indexes[0] == indexes[N - 1] {
            let column = schema.describe_column(indexes[0]);
            return Err(format!("source and target both select {column}"));
        }
        if self.are_elsewhere_in(names, indexes) {
            return Err("the header contradicts the format's order of columns".into());
        } else if !is_named && !schema.has_declared_columns {
            self.check_default_indexes(schema, indexes)?;
        } else if is_named {
            self.check_named_indexes(schema, indexes)?;
        }
        Ok(indexes)
    }

    /// Refuses `indexes` if known names have selected what may be attributes, as in `user_id,friend_id,from,to`.
    fn check_named_indexes(&self, schema: &Schema, indexes: [usize; N]) -> Result<(), String> {
        let names = &schema.names;
        let is_bare = |&(column, index): &(&Column, usize)| {
            !column.has_selector()
                && column.known_names.contains(&names[index].as_str())
                && !names[index].ends_with("id")
        };
        let bare_count = self.0.iter().zip(indexes).filter(is_bare).count();
        let candidates = Vec::from_iter((names.iter().enumerate()).filter(|&(index, name)| {
            schema.could_hold_ids.get(index) == Some(&true)
                && !indexes.contains(&index)
                && is_account_name(name)
                && name != "id"
        }));
        // `source_id` and `followed_id` are from different pairs of names.
        let follow_count = indexes
            .iter()
            .filter(|&&index| names.get(index).is_some_and(|it| it.starts_with("follow")))
            .count();
        let is_mixed = N > 1 && follow_count == 1 && self.0.iter().all(|it| !it.has_selector());
        match (1..=candidates.len()).contains(&bare_count) || is_mixed && !candidates.is_empty() {
            true => Err(format!(
                "{} could hold the ids too, because a known name may be that of an attribute",
                schema.describe_column(candidates[0].0)
            )),
            false => Ok(()),
        }
    }

    /// Refuses `indexes`, which nothing has selected, if the table has a second reading.
    fn check_default_indexes(&self, schema: &Schema, indexes: [usize; N]) -> Result<(), String> {
        let is_other_candidate =
            |index: &usize| schema.could_hold_ids[*index] && !indexes.contains(index);
        if let Some(index) = (0..schema.could_hold_ids.len()).find(is_other_candidate) {
            return Err(format!(
                "no header identifies the ids, and {} could hold ids too, as after a row index or a \
                 primary key, or in an adjacency list",
                schema.describe_column(index)
            ));
        }
        for (column, index) in self.0.iter().zip(indexes) {
            if column.has_selector() {
                continue;
            }
            let (description, role) = (schema.describe_column(index), column.role);
            if N > 1 && schema.moved_indexes.contains(&index) && !schema.moved_indexes.contains(&0)
            {
                return Err(format!(
                    "{description} is a pandas index, which is stored last, so it may not be the {role}"
                ));
            } else if !schema.names.is_empty()
                && !self.is_name_plausible(column, schema, indexes, index)
            {
                return Err(format!("by its name, {description} may not be the {role}"));
            }
        }
        Ok(())
    }

    /// Returns whether the name at `index` allows that it is `column`: it names an account or
    /// nothing, and no other role.
    fn is_name_plausible(
        &self,
        column: &Column,
        schema: &Schema,
        indexes: [usize; N],
        index: usize,
    ) -> bool {
        let name = &schema.names[index];
        let stem = strip_digits(name);
        // As in `node_a`, `user_b`, `u` and `0`.
        let is_neutral = stem.len() <= 1
            || is_account_name(&stem)
            || stem
                .strip_suffix(['a', 'b', 'u', 'v', 'i', 'j'])
                .is_some_and(is_account_name);
        let Some(other_column) = self.0.iter().find(|other| other.role != column.role) else {
            let is_only_column = schema.names.len() == 1;
            return !name.is_empty()
                && (is_only_column
                    || is_neutral
                    || column.is_mentioned_in(name) && name.ends_with("id")
                    || column.has_name(name));
        };
        // `followed_by` reverses the direction, `follower_count` is no id, and a row index has no name.
        let is_misleading = name.is_empty()
            || KEY_NAMES.contains(&name.as_str())
            || name.contains("follow")
            || other_column.is_mentioned_in(name);
        // As in `user_from` and `_start`.
        let has_role = column.known_names.iter().any(|known_name| {
            name.strip_suffix(known_name).is_some_and(is_account_name)
                || known_name.strip_suffix("id") == Some(name)
        });
        let have_equal_stems =
            (indexes.iter()).all(|&index| strip_digits(&schema.names[index]) == stem);
        let is_reversed = is_descending(&schema.names[indexes[0]], &schema.names[indexes[N - 1]])
            || index == indexes[0]
                && !have_equal_stems
                && RELATIVE_NOUNS.iter().any(|noun| name.starts_with(noun));
        column.has_name(name)
            || !is_misleading && !is_reversed && (is_neutral || has_role || have_equal_stems)
    }

    /// Returns the indexes that apply unless `names` identify all columns.
    pub fn get_default_indexes(&self, names: &[String]) -> [usize; N] {
        std::array::from_fn(|position| {
            let index = self.0[position].get_selected_index();
            index.or(Self::find_id_name(names)).unwrap_or(position)
        })
    }

    /// `id` and `member` are only the default for a seed, because either may be another key.
    fn find_id_name(names: &[String]) -> Option<usize> {
        let id_index = names.iter().position(|name| name == "id");
        (id_index.or_else(|| names.iter().position(|name| is_account_name(name))))
            .filter(|_| N == 1)
    }

    /// Returns whether `names` include one for some column, and for each without a selected index.
    pub fn are_named_in(&self, names: &[String]) -> bool {
        let is_named = |column: &Column| names.iter().any(|name| column.has_name(name));
        let is_found = |column: &Column| match column.get_selected_index() {
            Some(index) => index < names.len(),
            None => is_named(column),
        };
        self.0.iter().any(is_named) && self.0.iter().all(is_found)
            || Self::find_id_name(names).is_some()
    }

    /// Returns whether `names` identify all columns, but not at `indexes`.
    pub fn are_elsewhere_in(&self, names: &[String], indexes: [usize; N]) -> bool {
        let named_indexes = self.0.each_ref().map(|column| column.find_index(names));
        !named_indexes.contains(&None) && named_indexes != indexes.map(Some)
    }

    /// Returns whether `text` has the names of both columns side by side, in the reverse order of `indexes`.
    pub fn are_reversed_in(&self, text: &[u8], indexes: [usize; N]) -> bool {
        let (first, second) = match &self.0[..] {
            [source, target] if indexes.is_sorted() => (source, target),
            [source, target] => (target, source),
            _ => return false,
        };
        let text = String::from_utf8_lossy(text).to_lowercase();
        let words = (text.split(|character: char| !character.is_alphanumeric()))
            .filter(|word| !is_name_suffix(word));
        (first.get_selected_index().and(second.get_selected_index())).is_none()
            && (words.clone().zip(words.skip(1)))
                .any(|(left, right)| second.has_name(left) && first.has_name(right))
    }

    /// Returns whether `key` is the name of one of the columns, or of an account.
    pub fn is_id_name(&self, key: &str) -> bool {
        let name = normalize_name(key.as_bytes());
        is_account_name(&strip_digits(&name)) || self.0.iter().any(|column| column.has_name(&name))
    }

    /// Returns whether the integer column `key`, which is not stored among a file's columns, may hold
    /// the ids. `selection` has the file's own schema and id columns, if it has any.
    pub fn may_have_ids_in(&self, key: &str, selection: Option<(&Schema, [usize; N])>) -> bool {
        let name = normalize_name(key.as_bytes());
        match selection {
            Some((schema, _)) if !name.is_empty() && schema.names.contains(&name) => false,
            Some((schema, indexes)) => {
                let mut schema = schema.clone();
                schema.could_hold_ids.push(true);
                if !schema.names.is_empty() {
                    schema.names.push(name);
                }
                self.select_indexes(&schema) != Ok(indexes)
            }
            None => self.0.iter().any(|column| column.has_name(&name)),
        }
    }

    /// Describes the id columns at `indexes`, and the direction or the edge type at `type_index`.
    pub fn describe_selection(
        &self,
        schema: &Schema,
        indexes: [usize; N],
        is_undirected: bool,
        type_index: Option<usize>,
    ) -> String {
        let mut parts = Vec::from_iter((self.0.iter().zip(indexes)).map(|(column, index)| {
            format!("{} is {}", column.role, schema.describe_column(index))
        }));
        if N > 1 && is_undirected {
            parts.push("each row adds both directions".to_owned());
        } else if let Some(index) = type_index.filter(|_| N > 1) {
            parts.push(format!("edge type is {}", schema.describe_column(index)));
        }
        parts.join(", ")
    }

    /// Appends the options that select the columns to the `cause` of a refusal.
    pub fn suggest_options(&self, cause: &str) -> String {
        let options = (self.0.each_ref()).map(|column| format!("--{}-column", column.role));
        format!(
            "{cause}; select the ids with {}, by name or by index from 1",
            options.join(" and ")
        )
    }
}
