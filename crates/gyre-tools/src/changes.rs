//! What the commands that read the change feed share.

use gyre_model::api::{Change, ChangeSelection, ChangedRow};

use crate::output::{escape_json, escape_text, format_topics};

/// The options that select changes.
#[derive(clap::Args)]
pub(crate) struct SelectionArgs {
    /// Only the changes of these results: communities, rank, trending, views, or the job's own [default: all but views]
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    results: Vec<String>,
    /// Include the ranks that change by at least this many units in an epoch [default: none]
    #[arg(long, value_name = "UNITS", value_parser = clap::value_parser!(u64).range(1..))]
    min_rank_change: Option<u64>,
}

impl SelectionArgs {
    pub fn to_selection(&self) -> ChangeSelection {
        ChangeSelection {
            results: self.results.clone(),
            min_rank_change: self.min_rank_change,
        }
    }
}

/// The options of `watch` that add changes.
#[derive(clap::Args)]
pub(crate) struct WatchedChangeArgs {
    /// Also show each epoch's changes. The next two options imply it
    #[arg(long)]
    changes: bool,
    #[command(flatten)]
    selection: SelectionArgs,
}

impl WatchedChangeArgs {
    pub fn to_selection(&self) -> Option<ChangeSelection> {
        let selection = self.selection.to_selection();
        (self.changes || selection != ChangeSelection::default()).then_some(selection)
    }
}

/// Returns an indented line that describes `change`.
pub(crate) fn format_change(change: &Change) -> String {
    match change {
        Change::Reset => "  all results start over".to_owned(),
        Change::Rename {
            previous_community,
            community,
        } => {
            format!("  community {previous_community}: renamed to {community}")
        }
        Change::Added { account } => format!("  account {account}: added"),
        Change::Removed { account } => format!("  account {account}: removed"),
        Change::Membership {
            account,
            previous_community,
            community,
        } => {
            format!("  account {account}: community {previous_community} -> {community}")
        }
        Change::Rescale { units_per_seed } => format!("  units_per_seed: {units_per_seed}"),
        Change::Rank {
            account,
            previous_rank_units,
            rank_units,
        } => {
            format!("  account {account}: rank {previous_rank_units} -> {rank_units} units")
        }
        Change::Trending {
            community,
            trending,
        } => {
            format!(
                "  community {community}: trending [{}]",
                format_topics(trending)
            )
        }
        Change::Group { view, row } if row.size == 0 => {
            format!("  view {}: group {} removed", escape_text(view), row.group)
        }
        Change::Group { view, row } => format!(
            "  view {}: group {} has {} accounts, and {} internal, {} inbound and {} outbound edges",
            escape_text(view),
            row.group,
            row.size,
            row.internal_edges,
            row.inbound_edges,
            row.outbound_edges
        ),
        Change::Overflow { view, overflow } => {
            format!("  view {}: overflow {overflow}", escape_text(view))
        }
        Change::ResultRemoved(row) => format_row('-', row),
        Change::ResultAdded(row) => format_row('+', row),
    }
}

fn format_row(sign: char, row: &ChangedRow) -> String {
    let [key, value] = [&*row.key, &*row.value].map(escape_json);
    format!("  {sign} {} {key}: {value}", escape_text(&row.result))
}
