//! `gyre view` and `gyre query view`.

use std::fmt::Display;

use anyhow::Result;
use gyre_client::{Client, EpochSelector};
use gyre_model::api::{GroupRow, NamedView, ViewReceipt};
use gyre_model::{AccountId, ViewRule};
use serde::Serialize;

use super::send::wait_until_complete;
use crate::connection::ConnectionArgs;
use crate::output::{escape_text, format_table, print_json, print_line};

/// The arguments of `gyre view`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre view apply rings --where 'in_degree >= 3 and rank_units < 4 * in_degree' --min-size 50
  gyre view list
  gyre query view rings
  gyre view drop rings")]
#[command(mut_args = |argument| argument.global(true))]
pub struct ViewArgs {
    #[command(subcommand)]
    action: Action,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Define or replace a view, and wait for its first epoch if a timer seals epochs
    Apply {
        /// The view
        name: String,
        /// SQL condition over in_degree, out_degree and rank_units
        #[arg(long = "where", value_name = "CONDITION", allow_hyphen_values = true)]
        condition: String,
        /// The least number of accounts in a listed group
        #[arg(long, value_name = "COUNT", default_value_t = ViewRule::new("").min_size)]
        min_size: u64,
        /// The sum of the matching accounts' degrees above which the view overflows
        #[arg(long, value_name = "COUNT", default_value_t = ViewRule::new("").max_degree_sum)]
        max_degree_sum: u64,
    },
    /// Delete a view, and wait likewise
    Drop {
        /// The view
        name: String,
    },
    /// List the definitions
    List,
}

fn print_reply(is_json: bool, reply: &impl Serialize, text: impl Display) -> Result<()> {
    Ok(match is_json {
        true => print_json(reply),
        false => print_line(text),
    }?)
}

impl ViewArgs {
    pub(super) async fn run(self) -> Result<()> {
        let client = self.connection.connect()?;
        let finish_change = async |name: &str, outcome: &str, receipt: ViewReceipt| {
            let text = format!("view {name} is {outcome} from epoch {}", receipt.epoch);
            print_reply(self.json, &receipt, text)?;
            // No epoch precedes epoch 0, and without a timer only the user's seal completes one.
            if receipt.epoch > 0 && client.get_job_settings().await?.epochs.interval().is_some() {
                wait_until_complete(&client, receipt.epoch).await?;
            }
            Ok(())
        };
        match self.action {
            Action::Apply {
                name,
                condition,
                min_size,
                max_degree_sum,
            } => {
                let rule = ViewRule {
                    condition,
                    min_size,
                    max_degree_sum,
                };
                finish_change(&name, "defined", client.apply_view(&name, &rule).await?).await
            }
            Action::Drop { name } => {
                finish_change(&name, "deleted", client.drop_view(&name).await?).await
            }
            Action::List => {
                let list = client.list_view_definitions().await?;
                let format_view = |view: &NamedView| {
                    let limits =
                        [view.min_size, view.max_degree_sum].map(|limit| limit.to_string());
                    let [min_size, max_degree_sum] = limits;
                    [
                        view.name.clone(),
                        min_size,
                        max_degree_sum,
                        escape_text(&view.condition),
                    ]
                };
                let header = ["VIEW", "MIN SIZE", "MAX DEGREE SUM", "WHERE"];
                print_reply(
                    self.json,
                    &list,
                    format_table(header, list.views.iter().map(format_view)),
                )
            }
        }
    }
}

/// The arguments of `gyre query view`.
#[derive(clap::Args)]
pub(super) struct ViewSelection {
    /// The view
    name: String,
    /// Show the group of this account, with its topics
    id: Option<AccountId>,
    /// List that group's members instead
    #[arg(long, requires = "id")]
    members: bool,
}

impl ViewSelection {
    /// Prints all pages, from the epoch of the first.
    pub async fn print_view(
        &self,
        client: &Client,
        mut epoch: EpochSelector,
        is_json: bool,
    ) -> Result<()> {
        let (name, mut after) = (&self.name, None);
        loop {
            (epoch, after) = match self.id {
                None => {
                    let page = client.list_groups(epoch, name, after).await?;
                    let text = match page.value.overflow {
                        true => {
                            "the view overflows; narrow its condition, or raise --max-degree-sum"
                                .to_owned()
                        }
                        false => format_groups(&page.value.groups),
                    };
                    print_reply(is_json, &page, format!("epoch {}\n{text}", page.epoch))?;
                    (page.epoch.into(), page.value.next_after)
                }
                Some(id) if self.members => {
                    let page = client.list_group_members(epoch, name, id, after).await?;
                    let ids = Vec::from_iter(page.value.members.iter().map(AccountId::to_string));
                    print_reply(is_json, &page, ids.join("\n"))?;
                    (page.epoch.into(), page.value.next_after)
                }
                Some(id) => {
                    let reply = client.get_group(epoch, name, id).await?;
                    let topics = (reply.value.trending.iter())
                        .map(|row| [escape_text(&row.topic), row.author_count.to_string()]);
                    let (group, topics) = (
                        format_groups(&[reply.value.row]),
                        format_table(["TOPIC", "AUTHORS"], topics),
                    );
                    return print_reply(
                        is_json,
                        &reply,
                        format!("epoch {}\n{group}\n\n{topics}", reply.epoch),
                    );
                }
            };
            if after.is_none() {
                return Ok(());
            }
        }
    }
}

fn format_groups(rows: &[GroupRow]) -> String {
    let rows = rows.iter().map(|row| {
        [
            row.group,
            row.size,
            row.internal_edges,
            row.inbound_edges,
            row.outbound_edges,
        ]
        .map(|number| number.to_string())
    });
    format_table(
        [
            "GROUP",
            "SIZE",
            "INTERNAL EDGES",
            "INBOUND EDGES",
            "OUTBOUND EDGES",
        ],
        rows,
    )
}
