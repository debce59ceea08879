//! `gyre drain` and `gyre remove`.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use gyre_client::{Client, Method};
use gyre_model::api::{MembershipReply, NodeStatus, Redundancy, Status};
use gyre_tools::{ConnectionArgs, print_diagnostic, print_outcome};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Move all work and data off a node, so that it can be stopped without a pause
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre drain 2               Return once node 2 can be stopped. Restarting it ends the drain
  gyre drain 2 --cancel      Let node 2 take work again")]
pub struct DrainCommand {
    /// The node's id or HTTP address, as in `gyre status`
    node: String,
    /// Return as soon as the drain has started
    #[arg(long)]
    no_wait: bool,
    /// End the drain
    #[arg(long, conflicts_with = "no_wait")]
    cancel: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

impl DrainCommand {
    pub async fn run(self) -> Result<()> {
        let (client, status) = self.connection.connect_with_status().await?;
        let id = find_node(&status, &self.node)?.id;
        let method = if self.cancel {
            Method::DELETE
        } else {
            Method::POST
        };
        let _: MembershipReply = client
            .with_command_fences()
            .request(method, &format!("/v1/nodes/{id}/drain"))
            .await?;
        if self.cancel {
            print_outcome(format_args!("Node {id} may take work again."))?;
        } else if self.no_wait {
            print_outcome(format_args!("Node {id} is draining."))?;
        } else {
            wait_until_drained(&client, id).await?;
            print_outcome(format_args!("Node {id} is drained and can be stopped."))?;
        }
        Ok(())
    }
}

async fn wait_until_drained(client: &Client, id: u32) -> Result<()> {
    let mut last_progress = String::new();
    loop {
        let status = client.get_status().await?;
        let node = find_node(&status, &id.to_string())?;
        let progress = match node.state.as_str() {
            _ if !status.has_quorum => "the metadata group is unreachable".to_owned(),
            "drained" => return Ok(()),
            _ if status.redundancy == Redundancy::Insufficient => bail!(
                "node {id} cannot be stopped, because the cluster has fewer than three members; \
                 add one with `gyre node --join`, or run `gyre drain {id} --cancel`"
            ),
            "draining" => format!(
                "workers {}, log replicas {}, metadata replicas {}{}",
                node.workers.len() + node.worker_copies.len(),
                node.partitions.len(),
                u8::from(node.is_metadata_replica),
                (status.redundancy_issues.first()).map_or_else(String::new, |it| format!("; {it}"))
            ),
            state => bail!("the drain of node {id} ended early: its state is {state}"),
        };
        if progress != last_progress {
            print_diagnostic(format_args!("Draining node {id}: {progress}"));
            last_progress = progress;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Forget a node that is drained or lost for good
#[derive(clap::Args)]
#[command(after_help = "Example:
  gyre drain 2 && gyre remove 2

The node's data directory can never be used again. Empty it to let the machine join as a new node.")]
pub struct RemoveCommand {
    /// The node's id or HTTP address, as in `gyre status`
    node: String,
    /// Remove the node even if the others may lack its data. That can lose acknowledged input and
    /// change complete epochs
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

impl RemoveCommand {
    pub async fn run(self) -> Result<()> {
        // A removed node can exit before it has replied, so the retry needs another.
        let (client, status) = self.connection.connect_with_status().await?;
        let client = client.with_membership_fences();
        let id = resolve_node_id(&status, &self.node)?;
        let path = format!("/v1/nodes/{id}?accept_data_loss={}", self.accept_data_loss);
        let _: MembershipReply = client.request(Method::DELETE, &path).await?;
        print_outcome(format_args!("Node {id} is removed."))?;
        Ok(())
    }
}

/// Returns the id for `name`. A `status` without a quorum can lack members, but names those that it
/// waits for in `blocked_on`. Any other id may be that of a node that has yet to join.
fn resolve_node_id(status: &Status, name: &str) -> Result<u32> {
    let mut awaited_ids = status.blocked_on.iter().map(|entry| entry.node);
    match find_node(status, name) {
        Err(_) if !status.has_quorum => awaited_ids.find(|id| id.to_string() == name).with_context(|| {
            format!(
                "there is no node {name:?} in the status of the replying node, which has no metadata \
                 quorum; pass an id from `blocked_on` of `gyre status --json`, with the same --url"
            )
        }),
        result => Ok(result?.id),
    }
}

/// Finds the member whose id or HTTP address is `name`. The newest member owns a reused address.
fn find_node<'a>(status: &'a Status, name: &str) -> Result<&'a NodeStatus> {
    let node = status
        .nodes
        .iter()
        .rfind(|node| node.id.to_string() == name || node.http_address == name);
    node.with_context(|| {
        format!("there is no node {name:?}; `gyre status` lists the ids and addresses")
    })
}
