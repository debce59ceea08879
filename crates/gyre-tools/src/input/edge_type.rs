//! The columns that say what a row means: Gephi's direction, a relation such as `FOLLOWS`, or an event.
//!
//! All rows become the same event, so a table may have only one relation, and no other event.

use std::sync::OnceLock;

use super::EdgeListArgs;
use super::columns::normalize_name;
use super::quote_excerpt;

const DIRECTION_NAMES: [&str; 2] = ["direction", "edgedirection"];
const TYPE_NAMES: [&str; 2] = ["type", "edgetype"];
const EVENT_TYPE_NAMES: [&str; 6] = [
    "event",
    "eventtype",
    "action",
    "op",
    "operation",
    "changetype",
];

/// The starts of values that state a direction in other words, and so are not relations.
const DIRECTION_PREFIXES: &str =
    "undir nondir notdir bidir mixed mutual reciprocal symmetric twoway bothway";

/// The values of a column in [`DIRECTION_NAMES`] that mean from the source to the target.
const FORWARD_WORDS: [&str; 5] = ["directed", "out", "outgoing", "outbound", "forward"];

/// The values that may mean from the target to the source, and so are not relations.
const REVERSE_WORDS: &str = "in incoming inbound inward inverse inverted rev reverse reversed back \
    backward backwards follower followers followedby isfollowedby";

/// The events that remove something. Unlike `message`, they are unlikely in a column of other text.
const REMOVAL_EVENTS: [&str; 4] = ["unfollow", "unfollowed", "remove_seed", "delete_account"];

const OVERRIDE: &str = "or pass --directed or --undirected";

/// Returns whether `field` says undirected, if it is a direction. `DIRECTED` is a relation, as `ACTED_IN` is.
fn parse_direction(field: &[u8]) -> Option<bool> {
    match field {
        b"Directed" | b"directed" => Some(false),
        _ => field.eq_ignore_ascii_case(b"undirected").then_some(true),
    }
}

pub(super) fn is_type_name(name: &str) -> bool {
    DIRECTION_NAMES.contains(&name)
        || TYPE_NAMES.contains(&name)
        || EVENT_TYPE_NAMES.contains(&name)
}

fn is_forward(field: &[u8]) -> bool {
    (FORWARD_WORDS.iter()).any(|word| field.eq_ignore_ascii_case(word.as_bytes()))
}

fn is_reverse(field: &[u8]) -> bool {
    let word = normalize_name(field);
    field.starts_with(b"<-") || REVERSE_WORDS.split(' ').any(|it| it == word)
}

fn is_direction(field: &[u8]) -> bool {
    parse_direction(field).is_some()
}

fn is_removal(field: &[u8]) -> bool {
    (REMOVAL_EVENTS.iter()).any(|event| field.eq_ignore_ascii_case(event.as_bytes()))
}

fn is_relation(field: &[u8]) -> bool {
    let word = normalize_name(field);
    !(DIRECTION_PREFIXES
        .split(' ')
        .any(|prefix| word.starts_with(prefix))
        || word == "both"
        || is_reverse(field)
        || word.starts_with('u') && strsim::osa_distance(&word, "undirected") <= 2)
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

/// What a type column may hold.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ColumnKind {
    /// Only directions, because of its name or its first rows.
    Direction,
    /// Directions if any column has them, and otherwise one relation.
    EdgeType,
    /// One relation, also beside a column of directions.
    EventType,
}

/// The type columns of a table with `N` ids per row.
pub(super) struct TypeColumns<const N: usize> {
    pub indexes: Vec<usize>,
    /// The only relation of each column, once a row has shown it.
    relations: Vec<OnceLock<Vec<u8>>>,
    kinds: Vec<ColumnKind>,
    /// Whether the first rows have a direction in any column.
    has_directions: bool,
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
            has_directions: false,
            partition_direction: args.partition_direction,
            reads_directions: N > 1 && !args.undirected && !args.directed,
        }
    }

    /// Adds the column `name` at `index`, whose first values are `sample`.
    pub fn add_column<'a>(
        &mut self,
        index: usize,
        name: &str,
        sample: impl Iterator<Item = &'a [u8]> + Clone,
    ) {
        self.indexes.push(index);
        let has_directions = sample.clone().any(is_direction);
        self.has_directions |= has_directions;
        let first_value = sample.into_iter().find(|field| !field.is_empty());
        let relation = first_value.filter(|field| is_relation(field) && !is_direction(field));
        self.kinds
            .push(if has_directions || DIRECTION_NAMES.contains(&name) {
                ColumnKind::Direction
            } else if TYPE_NAMES.contains(&name) {
                ColumnKind::EdgeType
            } else {
                ColumnKind::EventType
            });
        self.relations
            .push(relation.map_or_else(OnceLock::new, |it| it.to_vec().into()));
    }

    /// Returns whether the type column at `position` must have directions instead of a relation.
    fn requires_direction(&self, position: usize) -> bool {
        match self.kinds[position] {
            ColumnKind::Direction => true,
            ColumnKind::EdgeType => self.has_directions,
            ColumnKind::EventType => false,
        }
    }

    /// Returns the relations of the first rows, unless an option has declared all rows to be edges.
    pub fn list_relations(&self) -> Vec<Vec<u8>> {
        (0..self.relations.len())
            .filter(|&position| self.reads_directions && !self.requires_direction(position))
            .filter_map(|position| self.relations[position].get().cloned())
            .collect()
    }

    /// Returns whether the row with `fields` is undirected, if it or its partition declares a direction.
    pub fn read_direction(&self, fields: &[&[u8]]) -> Result<Option<bool>, String> {
        let refuse = |index: usize, cause: &str| {
            let (value, number) = (quote_excerpt(fields[index]), index + 1);
            Err(format!("{value} in column {number} {cause}"))
        };
        let mut direction = None;
        for (position, (&index, relation)) in self.indexes.iter().zip(&self.relations).enumerate() {
            let field = fields.get(index).copied().unwrap_or_default();
            let other_events: &[&[u8]] = match N {
                1 => &[b"message", b"follow"],
                _ => &[b"message", b"add_seed"],
            };
            if is_removal(field) || other_events.contains(&field) {
                let cause = "is another event than this file adds; convert the rows to JSON Lines for `gyre send`";
                return refuse(index, cause);
            } else if !self.reads_directions || field.is_empty() {
                continue;
            }
            let requires_direction = self.requires_direction(position);
            let is_directed = requires_direction && is_forward(field);
            match parse_direction(field).or(is_directed.then_some(false)) {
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
                None if !requires_direction && relation.get().is_some_and(|it| it == field) => {}
                None if !requires_direction && is_relation(field) => {
                    let expected = relation.get_or_init(|| field.to_vec());
                    if !expected.eq_ignore_ascii_case(field) {
                        return Err(describe_second_relation(field, expected));
                    }
                }
                None if is_reverse(field) => {
                    let cause = "may mean that the target follows the source; select the follower \
                                 with --source-column and the other id with --target-column, and \
                                 pass --directed";
                    return refuse(index, cause);
                }
                None => {
                    let cause = "must be Directed or Undirected; correct it";
                    return refuse(index, &format!("{cause}, {OVERRIDE}"));
                }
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
