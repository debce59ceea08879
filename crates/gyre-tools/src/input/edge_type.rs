//! The columns that say what a row means: Gephi's direction, a relation such as `FOLLOWS`, or an event.
//!
//! All rows become the same event, so a table may have only one relation, and no other event.

use std::sync::OnceLock;

use super::EdgeListArgs;
use super::columns::normalize_name;
use super::quote_excerpt;

const TYPE_NAMES: [&str; 3] = ["type", "edgetype", "direction"];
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
    TYPE_NAMES.contains(&name) || EVENT_TYPE_NAMES.contains(&name)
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

/// The type columns of a table with `N` ids per row.
pub(super) struct TypeColumns<const N: usize> {
    pub indexes: Vec<usize>,
    /// The only relation of each column, once a row has shown it.
    relations: Vec<OnceLock<Vec<u8>>>,
    /// For each column, whether its first rows have a relation and nothing that resembles a direction.
    are_relation_columns: Vec<bool>,
    /// Whether the first rows have a direction in any column. Then only relation columns may have relations.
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
            are_relation_columns: Vec::new(),
            has_directions: false,
            partition_direction: args.partition_direction,
            reads_directions: N > 1 && !args.undirected && !args.directed,
        }
    }

    /// Adds the column at `index`, whose first values are `sample`.
    pub fn add_column<'a>(&mut self, index: usize, sample: impl Iterator<Item = &'a [u8]> + Clone) {
        self.indexes.push(index);
        let has_directions = sample.clone().any(is_direction);
        self.has_directions |= has_directions;
        let first_value = sample.into_iter().find(|field| !field.is_empty());
        let relation = first_value.filter(|field| is_relation(field) && !is_direction(field));
        let differs_from_directed =
            |field| strsim::osa_distance(&normalize_name(field), "directed") > 2;
        (self.are_relation_columns)
            .push(!has_directions && relation.is_some_and(differs_from_directed));
        self.relations
            .push(relation.map_or_else(OnceLock::new, |it| it.to_vec().into()));
    }

    /// Returns whether the type column at `position` must have directions instead of a relation.
    fn requires_direction(&self, position: usize) -> bool {
        self.has_directions && !self.are_relation_columns[position]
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
            let is_directed = self.has_directions && field.eq_ignore_ascii_case(b"directed");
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
