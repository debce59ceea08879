//! The definitions of views, as the input log stores them, and their part of a summary.

mod condition;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::condition::{BinaryOperator, Column, ConditionError, Expression, parse_condition};
use crate::{BatchWriter, fnv1a_64, mix};

/// The most views of a cluster.
pub const MAX_VIEW_COUNT: usize = 16;

/// The greatest `max_degree_sum`. One worker holds the edges between a view's accounts.
pub const MAX_DEGREE_SUM_LIMIT: u64 = 1 << 22;

const MAX_NAME_BYTES: usize = 64;

/// The names of the built-in tables and results.
const RESERVED_NAMES: [&str; 6] = [
    "accounts",
    "communities",
    "edges",
    "rank",
    "trending",
    "views",
];

/// Follows the empty batch at the start of a catalog's payload. A seed hint has 1 there.
const CATALOG_FORMAT_TAG: u8 = 2;

/// What a view selects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ViewRule {
    /// An SQL condition over `in_degree`, `out_degree` and `rank_units`.
    #[serde(rename = "where")]
    #[schema(example = "in_degree >= 3 and rank_units < 4 * in_degree")]
    pub condition: String,
    /// The least number of accounts in a listed group.
    #[serde(default = "ViewRule::get_default_min_size")]
    #[schema(default = 2, minimum = 1)]
    pub min_size: u64,
    /// The sum of `in_degree + out_degree` over all matching accounts above which the view overflows.
    #[serde(default = "ViewRule::get_default_max_degree_sum")]
    #[schema(default = 1_048_576, maximum = 4_194_304)]
    pub max_degree_sum: u64,
}

impl ViewRule {
    /// Creates a rule with the default limits.
    pub fn new(condition: impl Into<String>) -> Self {
        Self {
            condition: condition.into(),
            min_size: Self::get_default_min_size(),
            max_degree_sum: Self::get_default_max_degree_sum(),
        }
    }

    fn get_default_min_size() -> u64 {
        2
    }

    fn get_default_max_degree_sum() -> u64 {
        1 << 20
    }
}

/// A view's name and rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewDefinition {
    /// The name.
    pub name: String,
    /// The rule.
    pub rule: ViewRule,
}

impl ViewDefinition {
    /// Checks the name, the condition and the limits.
    ///
    /// # Errors
    ///
    /// Returns a message that names the invalid field.
    pub fn validate(&self) -> Result<(), String> {
        let Self { name, rule } = self;
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"_-".contains(&byte);
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_name_byte) {
            return Err(format!(
                "name must have 1 to {MAX_NAME_BYTES} ASCII letters, digits, '_' or '-', got {name:?}"
            ));
        }
        if RESERVED_NAMES.contains(&name.as_str()) {
            return Err(format!("name {name:?} is that of a table or a result"));
        }
        if rule.min_size == 0 {
            return Err("min_size must be at least 1, got 0".to_owned());
        }
        if rule.max_degree_sum > MAX_DEGREE_SUM_LIMIT {
            return Err(format!(
                "max_degree_sum must be at most {MAX_DEGREE_SUM_LIMIT}, got {}",
                rule.max_degree_sum
            ));
        }
        (parse_condition(&rule.condition).map(drop)).map_err(|error| error.to_string())
    }

    /// Returns the share of the definition in [`ViewCatalog::compute_digest`].
    pub fn compute_hash(&self) -> u64 {
        mix(fnv1a_64(
            &postcard::to_vec(self).expect("a definition is serializable"),
        ))
    }
}

/// All definitions. Each change appends the whole catalog to the input log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewCatalog {
    /// The number of changes so far. Of several catalogs, that with the greatest version is in force.
    pub version: u64,
    /// The valid definitions, in order of name.
    pub views: Vec<ViewDefinition>,
}

impl ViewCatalog {
    /// Returns the payload for the input log. [`EventBatch::new`](crate::EventBatch::new) reads it as an
    /// empty batch, and [`EventBatch::validate`](crate::EventBatch::validate) rejects it, so no client can send one.
    pub fn encode_payload(&self) -> Vec<u8> {
        let mut payload = BatchWriter::new().finish();
        payload.push(CATALOG_FORMAT_TAG);
        payload.extend(postcard::to_vec(self).expect("a catalog is serializable"));
        payload
    }

    /// Returns the catalog in the saved `payload`, unless that is another batch.
    pub fn from_payload(payload: &[u8]) -> Option<Self> {
        match crate::batch::find_trailer(payload)? {
            [CATALOG_FORMAT_TAG, bytes @ ..] => postcard::from_bytes(bytes).ok(),
            _ => None,
        }
    }

    /// Returns the [`SummaryPayload::sum_view_definitions`](crate::SummaryPayload::sum_view_definitions)
    /// of an epoch in which this catalog is in force.
    pub fn compute_digest(&self) -> u64 {
        (self.views.iter().map(ViewDefinition::compute_hash)).fold(0, u64::wrapping_add)
    }

    /// Sets the rule of the view `name`, or deletes the view, in a new version. Returns the previous rule.
    pub fn replace_rule(&mut self, name: &str, rule: Option<ViewRule>) -> Option<ViewRule> {
        self.version += 1;
        let position = self.views.partition_point(|view| *view.name < *name);
        let is_defined = (self.views.get(position)).is_some_and(|view| view.name == name);
        let previous_rule = is_defined.then(|| self.views.remove(position).rule);
        if let Some(rule) = rule {
            let name = name.to_owned();
            self.views.insert(position, ViewDefinition { name, rule });
        }
        previous_rule
    }
}

/// The sizes of a view's result. All are 0 while it overflows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewTotals {
    /// The number of groups.
    pub group_count: u64,
    /// The number of accounts in those groups.
    pub account_count: u64,
    /// The wrapping sum of [`GroupRow::compute_hash`](crate::api::GroupRow::compute_hash) over the groups.
    pub digest: u64,
}

/// What an epoch commits about one view, beside its summary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewSummary {
    /// The view's name.
    pub name: String,
    /// See [`ViewDefinition::compute_hash`].
    pub definition_hash: u64,
    /// Whether the matching accounts exceed `max_degree_sum`.
    pub overflow: bool,
    /// The sizes and the digest of the groups.
    pub totals: ViewTotals,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::EventBatch;

    #[test]
    fn catalog_is_an_empty_batch_that_no_client_can_send() {
        let mut catalog = ViewCatalog::default();
        for name in ["b", "a", "b", "c"] {
            catalog.replace_rule(name, Some(ViewRule::new("in_degree > 0")));
        }
        assert!(catalog.replace_rule("c", None).is_some());
        let names = Vec::from_iter(catalog.views.iter().map(|view| &view.name));
        assert_eq!(names, ["a", "b"]);
        let payload = catalog.encode_payload();
        assert_eq!(ViewCatalog::from_payload(&payload), Some(catalog));
        assert_eq!(EventBatch::new(&payload).unwrap().event_count(), 0);
        assert!(EventBatch::validate(&payload).is_err());
        assert!(ViewCatalog::from_payload(&BatchWriter::new().finish()).is_none());
    }
}
