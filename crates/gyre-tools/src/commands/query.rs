//! `gyre query`.

use anyhow::Result;
use gyre_client::{Client, EpochSelector, Method};
use gyre_model::api::{
    AccountRow, Complete, FollowerPage, FollowingPage, MemberPage, ProvisionalAccountValue,
};
use gyre_model::{AccountId, CommunityRow, Summary};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::results::KeySelection;
use super::traversal::{PathArgs, RankArgs, format_path, format_rank};
use super::watch::format_provisional_result;
use crate::connection::ConnectionArgs;
use crate::output::{
    format_counts, format_result_summaries, format_table, format_topics, print_json, print_line,
};

/// The arguments of `gyre query`.
#[derive(clap::Args)]
#[command(
    mut_args = |argument| argument.global(true),
    after_help = "Examples:
  gyre query                       # the latest summary
  gyre query account 1 2 3
  gyre query community 42 --epoch 1200 --json
  gyre query followers 42
  gyre query rank 42 43 --limit 20
  gyre query path 42 7"
)]
pub struct QueryArgs {
    #[command(subcommand)]
    subject: Option<Subject>,
    /// Epoch number, latest, or a time such as 2027-01-31T12:00:00Z
    #[arg(long, default_value = "latest")]
    epoch: EpochSelector,
    /// Print JSON; lists print one page per line
    #[arg(long)]
    json: bool,
    /// Read what the node knows; latest may lag. Without tokens, it needs no metadata quorum
    #[arg(long)]
    allow_stale: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(clap::Subcommand)]
enum Subject {
    /// The counts, digests, top ranks and largest communities (the default)
    Summary,
    /// The community, rank and degrees of accounts
    Account {
        #[arg(value_name = "ID", required = true)]
        ids: Vec<AccountId>,
    },
    /// The size and trending topics of an account's community
    Community { id: AccountId },
    /// The members of an account's community
    Members { id: AccountId },
    /// The followers of an account
    Followers { id: AccountId },
    /// The accounts that an account follows
    Following { id: AccountId },
    /// The accounts that are closest to any seeds
    Rank(RankArgs),
    /// A shortest path between two accounts
    Path(PathArgs),
    /// The seeds
    Seeds,
    /// The estimates of the epochs in flight, overall or for one account
    Provisional { id: Option<AccountId> },
    /// The groups of a view, or one group's topics or members
    View(super::views::ViewSelection),
    /// A named result that a user's binary adds to the job
    Result {
        /// The result
        name: String,
        #[command(flatten)]
        selection: KeySelection,
    },
}

impl QueryArgs {
    pub(super) async fn run(self) -> Result<()> {
        let client = self.connection.connect()?;
        let client = client.with_stale_reads(self.allow_stale);
        match self.subject.as_ref().unwrap_or(&Subject::Summary) {
            Subject::Summary => {
                self.print_reply(&client.get_summary(self.epoch).await?, format_summary)
            }
            Subject::Account { ids } => self.print_reply(
                &client.get_accounts(self.epoch, ids.clone()).await?,
                |reply| {
                    format!(
                        "epoch {}\n{}",
                        reply.epoch,
                        format_accounts(&reply.value.accounts)
                    )
                },
            ),
            Subject::Community { id } => {
                self.print_reply(&client.get_community(self.epoch, *id).await?, |reply| {
                    format!(
                        "epoch {}\n{}",
                        reply.epoch,
                        format_communities(std::slice::from_ref(&reply.value))
                    )
                })
            }
            Subject::Members { id } => {
                let path = format!("communities/{id}/members");
                self.print_pages(&client, &path, |page: &MemberPage| {
                    (&page.members, page.next_after)
                })
                .await
            }
            Subject::Followers { id } => {
                let path = format!("accounts/{id}/followers");
                self.print_pages(&client, &path, |page: &FollowerPage| {
                    (&page.followers, page.next_after)
                })
                .await
            }
            Subject::Following { id } => {
                let path = format!("accounts/{id}/following");
                self.print_pages(&client, &path, |page: &FollowingPage| {
                    (&page.following, page.next_after)
                })
                .await
            }
            Subject::Rank(arguments) => {
                let reply = client
                    .compute_rank(self.epoch, &arguments.to_request())
                    .await?;
                self.print_reply(&reply, format_rank)
            }
            Subject::Path(arguments) => {
                let request = arguments.to_request();
                let reply = client.find_path(self.epoch, &request).await?;
                self.print_reply(&reply, |reply| format_path(&request, reply))
            }
            Subject::View(selection) => selection.print_view(&client, self.epoch, self.json).await,
            Subject::Result { name, selection } => {
                selection
                    .print_result(&client, name, self.epoch, self.json)
                    .await
            }
            Subject::Seeds => self.print_reply(&client.get_seeds(self.epoch).await?, |reply| {
                format_ids(&reply.value.seeds)
            }),
            Subject::Provisional { id: None } => self
                .print_reply(&client.get_provisional().await?, |reply| {
                    format_estimates(reply.results.iter().map(format_provisional_result))
                }),
            Subject::Provisional { id: Some(id) } => {
                self.print_reply(&client.get_provisional_account(*id).await?, |reply| {
                    format_estimates(reply.results.iter().map(|result| {
                        let value = match result.value {
                            ProvisionalAccountValue::Rank { rank_units } => {
                                format!("rank_units {rank_units}")
                            }
                            ProvisionalAccountValue::Communities { community } => {
                                format!("community {community}")
                            }
                        };
                        format!(
                            "epoch {} provisional  iteration {:<2}  {value}",
                            result.epoch, result.iteration
                        )
                    }))
                })
            }
        }
    }

    fn print_reply<T: Serialize>(
        &self,
        reply: &T,
        format_reply: impl Fn(&T) -> String,
    ) -> Result<()> {
        if self.json {
            return Ok(print_json(reply)?);
        }
        let text = format_reply(reply);
        Ok(if text.is_empty() {
            Ok(())
        } else {
            print_line(text)
        }?)
    }

    /// Prints all pages of a list, from the epoch of its first page.
    async fn print_pages<Page: Serialize + DeserializeOwned>(
        &self,
        client: &Client,
        path: &str,
        get_ids_and_cursor: impl Fn(&Page) -> (&Vec<AccountId>, Option<u64>),
    ) -> Result<()> {
        let mut url = format!("/v1/epochs/{}/{path}", self.epoch);
        loop {
            let page: Complete<Page> = client.request(Method::GET, &url).await?;
            let (ids, next_after) = get_ids_and_cursor(&page.value);
            self.print_reply(&page, |_| format_ids(ids))?;
            let Some(after) = next_after else {
                return Ok(());
            };
            url = format!("/v1/epochs/{}/{path}?after={after}", page.epoch);
        }
    }
}

fn format_summary(summary: &Summary) -> String {
    let content = &summary.content;
    let ranks = content.top_ranks.iter().map(|row| {
        [
            row.account.to_string(),
            format!("{:.4e}", row.rank),
            row.rank_units.to_string(),
        ]
    });
    let text = format!(
        "epoch {}: {}\ndigests: communities {:016x}, rank {:016x}, trending {:016x}\n\n{}\n\n{}",
        summary.epoch,
        format_counts(summary),
        content.digests.communities,
        content.digests.rank,
        content.digests.trending,
        format_table(["ACCOUNT", "RANK", "RANK UNITS"], ranks),
        format_communities(&content.top_communities),
    );
    if summary.results.is_empty() {
        return text;
    }
    text + "\n\n" + &format_result_summaries(&summary.results)
}

fn format_accounts(rows: &[AccountRow]) -> String {
    let rows = rows.iter().map(|row| {
        [
            row.account.to_string(),
            row.community.to_string(),
            row.community_size.to_string(),
            format!("{:.4e}", row.rank),
            row.rank_units.to_string(),
            row.in_degree.to_string(),
            row.out_degree.to_string(),
        ]
    });
    format_table(
        [
            "ACCOUNT",
            "COMMUNITY",
            "SIZE",
            "RANK",
            "RANK UNITS",
            "FOLLOWERS",
            "FOLLOWING",
        ],
        rows,
    )
}

fn format_communities(rows: &[CommunityRow]) -> String {
    let rows = rows.iter().map(|row| {
        [
            row.community.to_string(),
            row.size.to_string(),
            format_topics(&row.trending),
        ]
    });
    format_table(["COMMUNITY", "SIZE", "TRENDING"], rows)
}

fn format_ids(ids: &[AccountId]) -> String {
    ids.iter()
        .map(AccountId::to_string)
        .collect::<Vec<_>>()
        .join("\n")
}

fn format_estimates(lines: impl Iterator<Item = String>) -> String {
    lines
        .reduce(|text, line| text + "\n" + &line)
        .unwrap_or_else(|| "no epoch is in flight".to_owned())
}
