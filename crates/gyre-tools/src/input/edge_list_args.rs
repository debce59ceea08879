//! The options for reading edge lists and seeds files.

use std::collections::BTreeSet;

use super::columns::ColumnSelector;
use super::edge_type::ColumnKey;

/// How to read an edge list and a seeds file.
#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "Edge list and seeds")]
pub struct EdgeListArgs {
    /// Column of the follower: a header, or an index from 1
    #[arg(long, value_name = "COLUMN")]
    pub(crate) source_column: Option<ColumnSelector>,
    /// Column of the followed account: a header, or an index from 1
    #[arg(long, value_name = "COLUMN")]
    pub(crate) target_column: Option<ColumnSelector>,
    /// Add each row in both directions
    #[arg(long)]
    pub(crate) undirected: bool,
    /// Add each row in one direction, whatever the file says
    #[arg(long, conflicts_with = "undirected")]
    pub(crate) directed: bool,
    /// Column of the seeds file: a header, or an index from 1
    #[arg(long, value_name = "COLUMN")]
    pub(crate) seed_column: Option<ColumnSelector>,
    /// Whether a quoted field can span lines [default: yes, but refuse if they look like rows]
    #[arg(long, value_name = "BOOL")]
    pub(crate) quoted_newlines: Option<bool>,
    /// Whether a line that starts with # or % is a comment [default: yes, but refuse if it looks like a row]
    #[arg(long, value_name = "BOOL")]
    pub(crate) comments: Option<bool>,
    /// Whether an edge list starts with column numbers or a size line [default: no, but refuse if it looks like one]
    #[arg(long, value_name = "BOOL")]
    pub(crate) header: Option<bool>,
    /// Accept long ids that all look rounded by a spreadsheet or by a floating-point type
    #[arg(long)]
    pub(crate) accept_round_ids: bool,
    /// Whether the rows are undirected, if a partition directory declares their direction.
    #[arg(skip)]
    pub(crate) partition_direction: Option<bool>,
    /// The columns whose values in some part of the table are types.
    #[arg(skip)]
    pub(crate) inferred_type_columns: BTreeSet<ColumnKey>,
}
