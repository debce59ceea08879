//! The changes that lead from empty results to those of an epoch.

use futures::{Stream, StreamExt, TryStreamExt, stream};
use gyre_dataflow::{Epoch, QueryError, QueryTransport};
use gyre_model::AccountId;
use gyre_model::api::{Change, ChangeSelection, ExportLine};

use super::handler::Cursor;
use crate::Reader;

/// Like [`stream_changes`](super::stream_changes), as if the previous epoch had no rows. It costs as
/// much as an export.
pub fn stream_initial_changes<T: QueryTransport + Clone>(
    transport: T,
    epoch: Epoch,
    selection: &ChangeSelection,
) -> impl Stream<Item = Result<Vec<Change>, QueryError>> + use<T> {
    let (reader, cursor) = (Reader::new(transport), Cursor::new(selection));
    let open_export = async move {
        let isolated_seeds = reader.list_isolated_seeds(epoch).await?;
        let describe = move |lines| describe_lines(lines, cursor, &isolated_seeds);
        Ok::<_, QueryError>(reader.export_results(epoch).map_ok(describe))
    };
    let export_count = usize::from(!cursor.is_finished());
    stream::once(open_export).take(export_count).try_flatten()
}

/// `isolated_seeds` are the exported accounts without edges, in ascending order.
fn describe_lines(
    lines: Vec<ExportLine>,
    cursor: Cursor,
    isolated_seeds: &[AccountId],
) -> Vec<Change> {
    let mut rows = Vec::new();
    for line in lines {
        match line {
            ExportLine::Account {
                account,
                community,
                rank_units,
                ..
            } => {
                if cursor.moves.is_some() && isolated_seeds.binary_search(&account).is_err() {
                    rows.push(Change::Added { account });
                    rows.extend((community != account).then_some(Change::Membership {
                        account,
                        previous_community: account,
                        community,
                    }));
                }
                if cursor.ranks.is_some() && rank_units >= cursor.min_rank_change {
                    rows.push(Change::Rank {
                        account,
                        previous_rank_units: 0,
                        rank_units,
                    });
                }
            }
            ExportLine::Community {
                community,
                trending,
            } => rows.extend(cursor.topics.map(|_| Change::Trending {
                community,
                trending,
            })),
            ExportLine::End { .. } => {}
        }
    }
    rows
}
