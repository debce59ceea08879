//! The groups of a view, from all accounts and edges of one epoch.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use gyre_model::api::{Change, GroupDetails, GroupRow, TopicAuthors};
use gyre_model::{
    AccountId, BinaryOperator, Expression, ViewDefinition, ViewSummary, ViewTotals, mix,
    parse_condition,
};

use crate::Results;
use crate::trending::MentionSource;

/// Returns whether an account with `[in_degree, out_degree, rank_units]` satisfies `condition`.
pub fn satisfies_condition(condition: &Expression, values: [u64; 3]) -> bool {
    evaluate_expression(condition, values) == 1
}

fn evaluate_expression(expression: &Expression, values: [u64; 3]) -> i128 {
    let (operator, [left, right]) = match expression {
        Expression::Integer(value) => return *value,
        Expression::Column(column) => return values[*column as usize].into(),
        Expression::Not(operand) => return 1 - evaluate_expression(operand, values),
        Expression::Binary(operator, operands) => (
            operator,
            (operands.each_ref()).map(|operand| evaluate_expression(operand, values)),
        ),
    };
    match operator {
        BinaryOperator::Or => left | right,
        BinaryOperator::And => left & right,
        BinaryOperator::Equal => (left == right).into(),
        BinaryOperator::NotEqual => (left != right).into(),
        BinaryOperator::Less => (left < right).into(),
        BinaryOperator::LessOrEqual => (left <= right).into(),
        BinaryOperator::Greater => (left > right).into(),
        BinaryOperator::GreaterOrEqual => (left >= right).into(),
        BinaryOperator::Add => left.saturating_add(right),
        BinaryOperator::Subtract => left.saturating_sub(right),
        BinaryOperator::Multiply => left.saturating_mul(right),
    }
}

/// One view at the end of one epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ViewResult {
    /// The view.
    pub definition: ViewDefinition,
    /// Whether the matching accounts exceed `max_degree_sum`.
    pub overflow: bool,
    /// The groups, largest first. Ties go to the smaller id.
    pub groups: Vec<GroupRow>,
    /// The name of each member's group.
    pub memberships: BTreeMap<AccountId, AccountId>,
    /// The top topics of each group that has any.
    pub trending: BTreeMap<AccountId, Vec<TopicAuthors>>,
}

/// Returns the root of `account` in the forest `parents`, and halves its path.
fn find_root(parents: &mut BTreeMap<AccountId, AccountId>, mut account: AccountId) -> AccountId {
    while parents[&account] != account {
        let grandparent = parents[&parents[&account]];
        parents.insert(account, grandparent);
        account = grandparent;
    }
    account
}

impl ViewResult {
    /// Computes the view without its topics.
    pub(crate) fn compute(results: &Results, definition: &ViewDefinition) -> Self {
        let rule = &definition.rule;
        let condition = parse_condition(&rule.condition).expect("definition must be valid");
        let (mut parents, mut degree_sum) = (BTreeMap::new(), 0);
        for row in results.accounts().filter(|row| row.has_edges()) {
            if satisfies_condition(&condition, [row.in_degree, row.out_degree, row.rank_units]) {
                parents.insert(row.account, row.account);
                degree_sum += row.in_degree + row.out_degree;
            }
            if degree_sum > rule.max_degree_sum {
                parents.clear();
                break;
            }
        }
        let touches_match =
            |(source, target): &_| parents.contains_key(source) || parents.contains_key(target);
        let edges = match parents.is_empty() {
            true => Vec::new(),
            false => results.edges().filter(touches_match).collect(),
        };
        for &(source, target) in &edges {
            if parents.contains_key(&source) && parents.contains_key(&target) {
                let [first, second] = [source, target].map(|end| find_root(&mut parents, end));
                parents.insert(first.max(second), first.min(second));
            }
        }
        let (mut memberships, mut rows) = (BTreeMap::new(), BTreeMap::<_, GroupRow>::new());
        for account in Vec::from_iter(parents.keys().copied()) {
            let group = find_root(&mut parents, account);
            memberships.insert(account, group);
            let row = rows.entry(group).or_default();
            (row.group, row.size) = (group, row.size + 1);
        }
        for (source, target) in edges {
            match [source, target].map(|end| memberships.get(&end).copied()) {
                [Some(group), Some(_)] => rows.entry(group).or_default().internal_edges += 1,
                [Some(group), None] => rows.entry(group).or_default().outbound_edges += 1,
                [None, Some(group)] => rows.entry(group).or_default().inbound_edges += 1,
                [None, None] => {}
            }
        }
        rows.retain(|_, row| row.size >= rule.min_size);
        memberships.retain(|_, group| rows.contains_key(group));
        let mut groups = Vec::from_iter(rows.into_values());
        groups.sort_by_key(|row| Reverse(row.size));
        Self {
            definition: definition.clone(),
            overflow: degree_sum > rule.max_degree_sum,
            groups,
            memberships,
            trending: BTreeMap::new(),
        }
    }

    pub(crate) fn add_topics(&mut self, window: &VecDeque<Vec<MentionSource>>, top_k: usize) {
        let mut authors = BTreeMap::<_, BTreeSet<_>>::new();
        let sources = window.iter().flatten().filter(|_| !self.groups.is_empty());
        for mentions in sources.map(MentionSource::load_mentions) {
            for (author, topic) in mentions.authors.iter().zip(mentions.iter_topics()) {
                if let Some(&group) = self.memberships.get(author) {
                    (authors.entry((group, topic.to_owned())).or_default()).insert(*author);
                }
            }
        }
        for ((group, topic), authors) in authors {
            let author_count = authors.len() as u64;
            (self.trending.entry(group).or_default()).push(TopicAuthors {
                topic,
                author_count,
            });
        }
        for topics in self.trending.values_mut() {
            topics.sort_by_key(|topic| Reverse(topic.author_count));
            topics.truncate(top_k);
        }
    }

    /// Returns the group of `member`, if it has one.
    pub fn find_group(&self, member: AccountId) -> Option<GroupDetails> {
        let name = self.memberships.get(&member)?;
        Some(GroupDetails {
            row: *self.groups.iter().find(|row| row.group == *name)?,
            trending: self.trending.get(name).cloned().unwrap_or_default(),
        })
    }

    /// Returns the members of the group `name`, in ascending order.
    pub fn list_members(&self, name: AccountId) -> Vec<AccountId> {
        let members = self.memberships.iter().filter(|(_, group)| **group == name);
        members.map(|(&account, _)| account).collect()
    }

    /// Returns what the epoch commits about the view.
    pub fn summarize(&self) -> ViewSummary {
        let mut member_hashes = BTreeMap::<_, u64>::new();
        for (&account, group) in &self.memberships {
            let hash = member_hashes.entry(group).or_default();
            *hash = hash.wrapping_add(mix(account));
        }
        let hashes = (self.groups.iter()).map(|row| row.compute_hash(member_hashes[&row.group]));
        ViewSummary {
            name: self.definition.name.clone(),
            definition_hash: self.definition.compute_hash(),
            overflow: self.overflow,
            totals: ViewTotals {
                group_count: self.groups.len() as u64,
                account_count: self.memberships.len() as u64,
                digest: hashes.fold(0, u64::wrapping_add),
            },
        }
    }
}

/// Returns the rows of the change feed that turn the `previous` views into the `current` ones, in order
/// of view and group.
pub fn list_view_changes(previous: &[ViewResult], current: &[ViewResult]) -> Vec<Change> {
    let names = (previous.iter().chain(current)).map(|view| &view.definition.name);
    let mut changes = Vec::new();
    for name in BTreeSet::from_iter(names) {
        let [(did_overflow, old_rows), (overflow, new_rows)] = [previous, current].map(|views| {
            let view = views.iter().find(|view| view.definition.name == *name);
            let rows = view.into_iter().flat_map(|view| &view.groups);
            let rows = BTreeMap::from_iter(rows.map(|&row| (row.group, row)));
            (view.is_some_and(|view| view.overflow), rows)
        });
        if overflow != did_overflow {
            let view = name.clone();
            changes.push(Change::Overflow { view, overflow });
        }
        for &group in BTreeSet::from_iter(old_rows.keys().chain(new_rows.keys())) {
            if old_rows.get(&group) != new_rows.get(&group) {
                let deletion = GroupRow {
                    group,
                    ..GroupRow::default()
                };
                let row = new_rows.get(&group).copied().unwrap_or(deletion);
                let view = name.clone();
                changes.push(Change::Group { view, row });
            }
        }
    }
    changes
}
