//! `gyre watch`.

use anyhow::Result;
use gyre_client::{SubscriptionEvent, SubscriptionOptions};
use gyre_model::api::{CompleteEvent, Provisional, ProvisionalResult};
use gyre_model::{AccountId, Epoch, RankRow};

use crate::changes::{WatchedChangeArgs, format_change};
use crate::connection::ConnectionArgs;
use crate::output::{format_counts, format_topics, print_json, print_line};

/// The number of entries of each list that fit on a line.
const SHOWN_ENTRY_COUNT: usize = 3;

/// The events that `watch` shows, in any job.
#[derive(clap::Args)]
pub(super) struct WatchedRangeArgs {
    /// First epoch [default: the present]
    #[arg(long, value_name = "EPOCH")]
    from_epoch: Option<Epoch>,
    /// Stop after this many complete epochs
    #[arg(long)]
    count: Option<u64>,
    /// Omit provisional results
    #[arg(long)]
    complete_only: bool,
}

impl WatchedRangeArgs {
    pub fn to_options(&self) -> SubscriptionOptions {
        SubscriptionOptions {
            from_epoch: self.from_epoch,
            is_provisional: !self.complete_only,
            ..Default::default()
        }
    }

    /// Returns whether the command ends after `complete_count` complete epochs.
    pub fn is_finished(&self, complete_count: u64) -> bool {
        self.count == Some(complete_count)
    }
}

/// The arguments of `gyre watch`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre watch
  gyre watch --complete-only --account 42 --community 42
  gyre watch --complete-only --changes --min-rank-change 1000
  gyre watch --from-epoch 0 --count 10 --json")]
pub struct WatchArgs {
    #[command(flatten)]
    range: WatchedRangeArgs,
    /// Also show these accounts at each epoch
    #[arg(long = "account", value_name = "ID", value_delimiter = ',')]
    accounts: Vec<AccountId>,
    /// Also show the communities of these accounts at each epoch
    #[arg(long = "community", value_name = "ID", value_delimiter = ',')]
    communities: Vec<AccountId>,
    #[command(flatten)]
    changes: WatchedChangeArgs,
    /// Print one JSON object per event
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

impl WatchArgs {
    pub(super) async fn run(self) -> Result<()> {
        let client = self.connection.discover_cluster().await?.client;
        let mut subscription = client.subscribe(SubscriptionOptions {
            accounts: self.accounts,
            communities: self.communities,
            changes: self.changes.to_selection(),
            ..self.range.to_options()
        });
        let mut complete_count = 0;
        while !self.range.is_finished(complete_count) {
            let event = subscription.read_next().await?;
            complete_count += u64::from(matches!(event, SubscriptionEvent::Complete(_)));
            match event {
                SubscriptionEvent::Complete(event) if self.json => print_json(&event),
                SubscriptionEvent::Provisional(result) if self.json => print_json(&result),
                SubscriptionEvent::Complete(event) => print_line(format_complete_event(&event)),
                SubscriptionEvent::Provisional(result) => {
                    print_line(format_provisional_result(&result))
                }
            }?;
        }
        Ok(())
    }
}

fn format_complete_event(event: &CompleteEvent) -> String {
    let content = &event.summary.content;
    let mut lines = vec![format!(
        "epoch {} complete     {}",
        event.summary.epoch,
        format_counts(&event.summary)
    )];
    if !content.top_ranks.is_empty() {
        lines.push(format!("  top ranks: {}", format_ranks(&content.top_ranks)));
    }
    for row in content
        .top_communities
        .iter()
        .take(1)
        .chain(&event.communities)
    {
        let topics = format_topics(&row.trending[..row.trending.len().min(SHOWN_ENTRY_COUNT)]);
        lines.push(format!(
            "  community {}: size {}, trending: {topics}",
            row.community, row.size
        ));
    }
    for row in &event.accounts {
        lines.push(format!(
            "  account {}: community {}, rank {:.4e}",
            row.account, row.community, row.rank
        ));
    }
    lines.extend(event.changes.iter().flatten().map(format_change));
    lines.join("\n")
}

pub(super) fn format_provisional_result(result: &Provisional<ProvisionalResult>) -> String {
    let (name, estimate) = match &result.value {
        ProvisionalResult::Rank { top_ranks } => ("rank", format_ranks(top_ranks)),
        ProvisionalResult::Communities { top_communities } => {
            let rows = top_communities.iter().take(SHOWN_ENTRY_COUNT);
            let sizes: Vec<_> = rows
                .map(|row| format!("{} (size {})", row.community, row.size))
                .collect();
            ("communities", sizes.join(", "))
        }
    };
    format!(
        "epoch {} provisional  {name:<11} iteration {:<2}  {estimate}",
        result.epoch, result.iteration
    )
}

fn format_ranks(rows: &[RankRow]) -> String {
    let rows = rows.iter().take(SHOWN_ENTRY_COUNT);
    rows.map(|row| format!("{} ({} units)", row.account, row.rank_units))
        .collect::<Vec<_>>()
        .join(", ")
}
