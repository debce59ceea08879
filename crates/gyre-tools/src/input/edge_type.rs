//! The columns that say what a row means: Gephi's direction, a relation such as `FOLLOWS`, or an event.
//!
//! All rows become the same event, so such a column may hold only words that are known to add an edge.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use super::EdgeListArgs;
use super::columns::normalize_name;
use super::quote_excerpt;
use super::row_marks::{MARKED_ROW_REMEDY, RowMark};

/// A type column's name is one of these, optionally after a qualifier and before a suffix, as in
/// `follow_direction` and `cdc_op_code`. `source_type` describes something else.
const DIRECTION_NAMES: &str = "direction dir";
const RELATION_NAMES: &str = "type kind rel relation relationship";
const EVENT_NAMES: &str = "event action op operation change verb";
const NAME_QUALIFIERS: &str =
    "edge link follow interaction row record cdc metadata hoodie syschange";
const NAME_SUFFIXES: &str = "type kind name code";

/// The directions that mean from the source to the target.
const FORWARD_WORDS: &str = "directed out outgoing outbound forward";

/// The relations that the source has to the target, and that rank it as a follow does.
const RELATION_WORDS: &str = "follow follows following knows friend friends friendof friendswith \
    friendship subscribe subscribes subscribesto trust trusts like likes retweet retweets mention \
    mentions reply replies cites link links linksto edge connection connected connectedto";

const ADDITION_WORDS: &str = "add added insert inserted create created";

/// The additions that are known only under the name of an event, such as the codes of Debezium.
/// Its `r`, for a row of a snapshot, could also mean a removal.
const EVENT_WORDS: &str = "c i followed addseed";

/// The words that make a type column of any column with at most [`MAX_TYPE_COUNT`] first values.
const TYPE_EVIDENCE_WORDS: &str = "follow follows add insert out outgoing outbound delete deleted \
    remove removed block blocks blocked mute mutes muted";
const MAX_TYPE_COUNT: usize = 8;

/// No longer field is a known word.
pub(super) const MAX_WORD_BYTES: usize = 32;

/// The events that remove something. Unlike `message`, they are unlikely in a column of other text.
const REMOVAL_EVENTS: [&str; 4] = ["unfollow", "unfollowed", "removeseed", "deleteaccount"];

const OVERRIDE: &str = "or pass --directed or --undirected";

/// The remedy must be right whatever the unknown word means, and whatever the other rows have.
const UNKNOWN_WORD_CAUSE: &str = "must be Directed or Undirected, or a word that is known to add a \
    follow; delete the rows that add none, swap the ids of those in which the target follows the \
    source, and then pass --directed or --undirected, which loads every row";

/// Returns whether `field` says undirected, if it is a direction in any column. `DIRECTED` may be a relation.
fn parse_direction(field: &[u8]) -> Option<bool> {
    match field {
        b"Directed" | b"directed" => Some(false),
        _ => field.eq_ignore_ascii_case(b"undirected").then_some(true),
    }
}

/// Returns whether `field` is `word` in any letter case and with any inner separators.
fn equals_word(field: &[u8], word: &str) -> bool {
    let letters = (field.iter()).filter(|byte| !b"_- ".contains(byte));
    field.first().map(u8::to_ascii_lowercase) == word.bytes().next()
        && field.last().is_some_and(u8::is_ascii_alphabetic)
        && field.len() <= MAX_WORD_BYTES
        && letters.map(u8::to_ascii_lowercase).eq(word.bytes())
}

fn is_listed(field: &[u8], words: &str) -> bool {
    words.split(' ').any(|word| equals_word(field, word))
}

pub(super) fn is_type_name(name: &str) -> bool {
    ColumnKind::from_name(name).is_some() || RowMark::from_name(name).is_some()
}

fn is_direction(field: &[u8]) -> bool {
    parse_direction(field).is_some()
}

fn is_removal(field: &[u8]) -> bool {
    (REMOVAL_EVENTS.iter()).any(|event| equals_word(field, event))
}

/// Returns whether the first values of a column, `sample`, are the types of their rows.
pub(super) fn has_types<'a>(sample: impl Iterator<Item = &'a [u8]>) -> bool {
    let values = BTreeSet::from_iter(sample);
    // A removal is refused in any column, with a more exact cause.
    let is_evidence = |field: &&[u8]| {
        is_listed(field, TYPE_EVIDENCE_WORDS)
            || field.len() <= MAX_WORD_BYTES
                && !is_removal(field)
                && normalize_name(field).contains("unfollow")
    };
    values.len() <= MAX_TYPE_COUNT && values.iter().any(is_evidence)
}

/// Describes the refusal of the relation `found` in a table that has `expected`.
pub(super) fn describe_second_relation(found: &[u8], expected: &[u8]) -> String {
    format!(
        "the types {} and {} cannot both be known as follows; keep the rows of one type, {OVERRIDE} \
         to load all",
        quote_excerpt(expected),
        quote_excerpt(found)
    )
}

/// What a type column may hold besides `Directed` and `Undirected`.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ColumnKind {
    /// Words for the forward direction.
    Direction,
    /// Those, and one relation or addition.
    Relation,
    /// One relation or addition.
    Event,
}

impl ColumnKind {
    fn from_name(name: &str) -> Option<Self> {
        let qualifiers = NAME_QUALIFIERS.split(' ').chain([""]);
        let stems = (qualifiers.filter_map(|it| name.strip_prefix(it))).flat_map(|rest| {
            (NAME_SUFFIXES.split(' ').chain([""])).filter_map(|it| rest.strip_suffix(it))
        });
        let kinds = [
            (DIRECTION_NAMES, Self::Direction),
            (EVENT_NAMES, Self::Event),
            (RELATION_NAMES, Self::Relation),
        ];
        let is_named = |names: &str| stems.clone().any(|it| is_listed(it.as_bytes(), names));
        (kinds.into_iter()).find_map(|(names, kind)| is_named(names).then_some(kind))
    }

    fn is_forward(self, field: &[u8]) -> bool {
        self != Self::Event && is_listed(field, FORWARD_WORDS)
    }

    fn is_addition(self, field: &[u8]) -> bool {
        self != Self::Direction
            && (is_listed(field, ADDITION_WORDS) || is_listed(field, RELATION_WORDS))
            || self == Self::Event && is_listed(field, EVENT_WORDS)
    }
}

/// Identifies a column in all parts of a table.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ColumnKey {
    Name(String),
    Index(usize),
}

/// The type columns of a table with `N` ids per row.
pub(super) struct TypeColumns<const N: usize> {
    pub indexes: Vec<usize>,
    /// The only relation of each column, once a row has shown it.
    relations: Vec<OnceLock<Vec<u8>>>,
    kinds: Vec<ColumnKind>,
    marks: Vec<(usize, RowMark)>,
    /// The columns that are type columns by their values, in this part or in another.
    pub inferred_columns: BTreeSet<ColumnKey>,
    /// See [`EdgeListArgs::partition_direction`].
    partition_direction: Option<bool>,
    /// Whether the rows are edges whose direction no option overrides.
    pub reads_directions: bool,
}

impl<const N: usize> TypeColumns<N> {
    pub fn new(args: &EdgeListArgs) -> Self {
        Self {
            indexes: Vec::new(),
            relations: Vec::new(),
            kinds: Vec::new(),
            marks: Vec::new(),
            inferred_columns: args.inferred_type_columns.clone(),
            partition_direction: args.partition_direction,
            reads_directions: N > 1 && !args.undirected && !args.directed,
        }
    }

    /// Adds the column `name` at `index` if its name or its first values, `sample`, make it a type
    /// column, and returns whether they do.
    pub fn add_column<'a>(
        &mut self,
        index: usize,
        name: &str,
        mut sample: impl Iterator<Item = &'a [u8]> + Clone,
    ) -> bool {
        if let Some(mark) = RowMark::from_name(name) {
            self.marks.push((index, mark));
            return true;
        }
        let infer_kind = || {
            let key = match name {
                "" => ColumnKey::Index(index),
                name => ColumnKey::Name(name.to_owned()),
            };
            if N > 1 && has_types(sample.clone()) {
                self.inferred_columns.insert(key.clone());
            }
            (self.inferred_columns.contains(&key)).then_some(ColumnKind::Relation)
        };
        let Some(kind) = ColumnKind::from_name(name).or_else(infer_kind) else {
            return false;
        };
        let relation = sample.find(|field| N > 1 && kind.is_addition(field));
        self.indexes.push(index);
        self.kinds.push(kind);
        self.relations
            .push(relation.map_or_else(OnceLock::new, |it| it.to_vec().into()));
        true
    }

    /// Returns whether each value of a column `name` must be a known word.
    pub fn requires_known_words(&self, name: &str) -> bool {
        ColumnKind::from_name(name).is_some_and(|kind| self.is_checked(kind))
    }

    /// The type of a seed describes the account, but its event does not.
    fn is_checked(&self, kind: ColumnKind) -> bool {
        self.reads_directions || N == 1 && kind == ColumnKind::Event
    }

    /// Returns the relations of the first rows, unless an option has declared all rows to be edges.
    pub fn list_relations(&self) -> Vec<Vec<u8>> {
        (self.relations.iter().filter(|_| self.reads_directions))
            .filter_map(|relation| relation.get().cloned())
            .collect()
    }

    /// Returns whether the row with `fields` is undirected, if it or its partition declares a direction.
    pub fn read_direction(&self, fields: &[&[u8]]) -> Result<Option<bool>, String> {
        let refuse = |index: usize, cause: &str| {
            let (value, number) = (quote_excerpt(fields[index]), index + 1);
            Err(format!("{value} in column {number} {cause}"))
        };
        for &(index, mark) in &self.marks {
            if fields.get(index).is_some_and(|field| !mark.is_live(field)) {
                let cause = "may mark the row as deleted";
                return refuse(index, &format!("{cause}; {MARKED_ROW_REMEDY}"));
            }
        }
        let mut direction = None;
        for ((&index, &kind), relation) in self.indexes.iter().zip(&self.kinds).zip(&self.relations)
        {
            let field = fields.get(index).copied().unwrap_or_default();
            let other_events = ["message", if N == 1 { "follow" } else { "addseed" }];
            if is_removal(field) || other_events.iter().any(|it| equals_word(field, it)) {
                let cause = "is another event than this file adds; convert the rows to JSON Lines for `gyre send`";
                return refuse(index, cause);
            } else if !self.is_checked(kind)
                || field.is_empty()
                || relation.get().is_some_and(|it| it == field)
            {
                continue;
            } else if N == 1 {
                if is_listed(field, ADDITION_WORDS) || is_listed(field, EVENT_WORDS) {
                    continue;
                }
                let cause = "is not known to add a seed; delete the rows that add none, and then \
                             rename the column";
                return refuse(index, cause);
            }
            match parse_direction(field).or_else(|| kind.is_forward(field).then_some(false)) {
                Some(is_undirected) if direction == Some(!is_undirected) => {
                    let cause = "contradicts another edge type; rename one column";
                    return refuse(index, &format!("{cause}, {OVERRIDE}"));
                }
                Some(is_undirected) if self.partition_direction == Some(!is_undirected) => {
                    let cause =
                        "contradicts the edge type in a directory's name; rename the directory";
                    return refuse(index, &format!("{cause}, {OVERRIDE}"));
                }
                Some(is_undirected) => direction = Some(is_undirected),
                None if kind.is_addition(field) => {
                    let expected = relation.get_or_init(|| field.to_vec());
                    if !expected.eq_ignore_ascii_case(field) {
                        return Err(describe_second_relation(field, expected));
                    }
                }
                None => return refuse(index, UNKNOWN_WORD_CAUSE),
            }
        }
        if !self.reads_directions || fields.len() == N {
            return Ok(direction.or(self.partition_direction));
        }
        let is_other_direction = |field: &[u8]| {
            parse_direction(field).is_some_and(|it| Some(it) != self.partition_direction)
        };
        let is_type =
            |field: &&[u8]| direction.is_none() && is_other_direction(field) || is_removal(field);
        match fields.iter().position(is_type) {
            Some(index) => {
                let cause = "may be an edge type; put it under the header Type";
                refuse(index, &format!("{cause}, {OVERRIDE}"))
            }
            None => Ok(direction.or(self.partition_direction)),
        }
    }
}

/// Returns whether `value` says what a row means even without a column name.
pub(super) fn is_type_value(value: &[u8]) -> bool {
    is_direction(value) || is_removal(value)
}
