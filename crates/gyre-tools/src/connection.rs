//! How commands reach a cluster.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::time::Duration;

use crate::output::print_diagnostic;
use crate::{Activator, FoundingProof};
use anyhow::{Context, Result};
use gyre_client::{Client, ClientConfig, ClientError, Producer};
use gyre_model::api::{RebuildPhase, RebuildProgress, Status};

/// The options that select a cluster and authenticate to it.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionArgs {
    /// Node to contact; several, separated by commas, allow failover
    #[arg(
        long = "url",
        value_name = "URL",
        env = "GYRE_URL",
        value_delimiter = ',',
        default_value = "127.0.0.1:7400"
    )]
    urls: Vec<String>,
    /// Bearer token
    #[arg(long, env = "GYRE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// PEM certificate of the cluster's authority; implies HTTPS
    #[arg(long, value_name = "FILE", env = "GYRE_CA")]
    ca: Option<PathBuf>,
    /// How long to retry a request after transient errors
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = gyre_model::parse_duration)]
    retry_timeout: Duration,
    /// Use only the given URLs, not the node addresses that the cluster reports
    #[arg(long)]
    no_discovery: bool,
}

impl ConnectionArgs {
    /// Returns a client for the given URLs, [pinned](Client::pin_history) to one history. If the command
    /// runs for more than a few seconds, it also fails over to the members.
    ///
    /// # Errors
    ///
    /// Returns an error if the certificate is unreadable or an option is invalid.
    pub fn connect(&self) -> Result<Client> {
        Ok(self.add_members(self.create_pinned_client()?, None))
    }

    /// Like [`Self::connect`], for a command that must know the members at once. Also returns the status.
    ///
    /// # Errors
    ///
    /// Also returns the error of the request for the status.
    pub async fn connect_with_status(&self) -> Result<(Client, Status)> {
        let client = self.create_pinned_client()?;
        let status = client.get_status().await?;
        // Without a quorum, the operator has selected the node that should act.
        let client = self.add_members(client, Some(&status).filter(|it| it.has_quorum));
        Ok((client, status))
    }

    fn add_members(&self, client: Client, status: Option<&Status>) -> Client {
        match self.no_discovery {
            true => client,
            false => client.add_members(status),
        }
    }

    fn create_pinned_client(&self) -> Result<Client> {
        Ok(Client::new(self.build_config()?)?.pin_history())
    }

    /// Returns an activator that only founds a new cluster.
    pub(crate) fn create_activator(&self) -> Result<Activator> {
        Ok(Activator {
            client: Client::new(self.build_config()?)?,
            uses_reported_addresses: !self.no_discovery,
            timeout: self.retry_timeout,
            reports_wait: true,
            founding_proof: FoundingProof::UnspentPermit,
            activates_sole_member: false,
            allow_joins: false,
            confirm_images_deleted: false,
        })
    }

    fn build_config(&self) -> Result<ClientConfig> {
        let read_certificate = |path: &PathBuf| {
            std::fs::read(path).with_context(|| format!("cannot read --ca {}", path.display()))
        };
        Ok(ClientConfig {
            token: self.token.clone(),
            ca_certificate: self.ca.as_ref().map(read_certificate).transpose()?,
            retry_timeout: self.retry_timeout,
            report_rebuild: print_rebuild_progress,
            ..ClientConfig::new(&self.urls)
        })
    }

    /// Returns a pinned client that fails over to the nodes that the cluster lists.
    pub async fn connect_to_cluster(&self) -> Result<Client> {
        Ok(self.discover_pinned_cluster().await?.client)
    }

    /// Returns unpinned clients, for commands whose subscriptions pin their history.
    pub(crate) async fn discover_cluster(&self) -> Result<ClusterClients> {
        self.discover_cluster_through(Client::new(self.build_config()?)?)
            .await
    }

    /// Like [`Self::discover_cluster`], with clients that are pinned to one history. A command that
    /// writes needs them, because a restored cluster can lack batches that it has receipts for.
    pub(crate) async fn discover_pinned_cluster(&self) -> Result<ClusterClients> {
        self.discover_cluster_through(self.create_pinned_client()?)
            .await
    }

    /// Like [`Self::discover_pinned_cluster`], but waits up to `--retry-timeout` for a node to start.
    pub(crate) async fn wait_for_cluster(&self) -> Result<ClusterClients> {
        match self.discover_pinned_cluster().await {
            Err(error) if matches!(error.downcast_ref(), Some(ClientError::Unreachable { .. })) => {
                let timeout = humantime::format_duration(self.retry_timeout);
                print_diagnostic(format_args!("Retrying for {timeout}: {error}"));
                let client = Client::new(ClientConfig {
                    waits_for_startup: true,
                    ..self.build_config()?
                })?;
                self.discover_cluster_through(client.pin_history()).await
            }
            result => result,
        }
    }

    /// Like [`Self::discover_cluster`], but asks the nodes of `client` instead of the given URLs.
    async fn discover_cluster_through(&self, client: Client) -> Result<ClusterClients> {
        ClusterClients::discover(client, !self.no_discovery).await
    }
}

fn print_rebuild_progress(progress: RebuildProgress) {
    let activity = match progress.phase {
        RebuildPhase::Queued => "queued".to_owned(),
        RebuildPhase::Reading => format!("{} MiB of input read", progress.replayed_bytes >> 20),
        RebuildPhase::Computing => format!("computing the results, step {}", progress.step_count),
    };
    if std::io::stderr().is_terminal() {
        print_diagnostic(format_args!(
            "Rebuilding epoch {}: {activity}",
            progress.epoch
        ));
    }
}

/// Clients for a cluster's nodes, and where each log partition is.
#[derive(Clone)]
pub(crate) struct ClusterClients {
    /// A client for the nodes that should serve requests. It follows the membership.
    pub client: Client,
    /// A client for all nodes at the time of the discovery.
    pub monitoring_client: Client,
    /// For each partition, the index in `client.urls()` of the node that leads it.
    partition_nodes: Vec<usize>,
    pub base_worker_count: u64,
}

impl ClusterClients {
    /// Connects to the loopback `urls` of a cluster that may still be starting.
    pub async fn connect_locally(urls: &[String]) -> Result<Self> {
        let config = ClientConfig {
            waits_for_startup: true,
            ..ClientConfig::new(urls)
        };
        Self::discover(Client::new(config)?, false).await
    }

    async fn discover(client: Client, uses_reported_addresses: bool) -> Result<Self> {
        let mut status = client.get_status().await?;
        status.nodes.retain(|node| node.state != "removed");
        let (mut monitoring_client, mut client) = (client.clone(), client);
        if uses_reported_addresses {
            if !status.nodes.is_empty() {
                let addresses = status.nodes.iter().map(|node| node.http_address.as_str());
                monitoring_client = client.with_addresses(addresses);
            }
            client = client.follow_members(&status);
        }
        let find_node = |partition: u32| {
            let host = status
                .nodes
                .iter()
                .find(|node| node.led_partitions.contains(&partition));
            host.and_then(|host| {
                client
                    .urls()
                    .iter()
                    .position(|url| url.ends_with(&host.http_address))
            })
            .unwrap_or(partition as usize % client.urls().len())
        };
        let partition_nodes = (0..status.partition_count.max(1)).map(find_node).collect();
        Ok(Self {
            client,
            monitoring_client,
            partition_nodes,
            base_worker_count: (status.worker_groups.first())
                .map_or(1, |group| group.worker_count.into()),
        })
    }

    pub fn partition_count(&self) -> u64 {
        self.partition_nodes.len() as u64
    }

    /// Returns the node to which the producer `producer_index` of a group should send.
    pub fn get_producer_node(&self, producer_index: u64) -> usize {
        self.partition_nodes[(producer_index % self.partition_count()) as usize]
    }

    /// Opens or creates the producer `producer_index` of the group `group_name`, or a temporary one
    /// without `group_name`. The index selects a partition, so that a group uses them evenly.
    pub async fn open_producer(
        &self,
        group_name: Option<&str>,
        producer_index: u64,
    ) -> Result<Producer, ClientError> {
        let client = self
            .client
            .with_first_node(self.get_producer_node(producer_index));
        match group_name.map(|group_name| format!("{group_name}@{producer_index}")) {
            Some(name) => client.register_producer(&name).await,
            None => client.create_temporary_producer(Some(producer_index)).await,
        }
    }
}
