//! Adding a new or wiped node to a running cluster.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use gyre_client::{Client, ClientConfig, Method};
use gyre_http::{ClusterDescription, TokenScope};
use gyre_job::Application;
use gyre_node::NodeConfig;
use gyre_protocol::ClusterConfig;
use gyre_protocol::control::find_binary;
use gyre_tools::read_text;

use super::directory::{
    ServerFile, check_free_space, check_no_orphaned_data, create_data_directory,
};
use super::parse_directory_index;
use crate::address::{NodeAddress, PEER_PORT_OFFSET, bind_listener};
use crate::bundle::Bundle;
use crate::job_build::{JobBuild, configure_node_job};
use crate::up::find_cluster_directory;

/// The time between two checks for a metadata quorum while a join is pending.
const QUORUM_CHECK_INTERVAL: Duration = Duration::from_secs(10);

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct JoinOptions {
    /// Join the cluster through these members' HTTP addresses. A member with this node's address is
    /// replaced. A cluster from `gyre init` also needs --bundle
    #[arg(id = "join", long, value_name = "ADDRESS", value_delimiter = ',')]
    pub members: Vec<String>,
    /// The HOST or HOST:PORT of a joining node, or the new one of a member [default for a join on
    /// loopback: node 0's port + i for a data directory named node-i, or else the next unused port]
    #[arg(long, value_name = "ADDRESS")]
    pub address: Option<NodeAddress>,
    /// Keep the joining node free of workers until another node fails
    #[arg(long, requires = "join")]
    spare: bool,
    /// The failure domain of the joining node, as in the hosts file. A member cannot change it
    #[arg(long, value_name = "NAME", requires = "join")]
    zone: Option<gyre_protocol::Zone>,
}

impl JoinOptions {
    /// Fails if `--zone` differs from that of the member `node`, by which its replicas are placed.
    pub fn check_zone(&self, node: &gyre_protocol::NodeDescriptor) -> Result<()> {
        let Some(zone) = (self.zone.as_ref()).filter(|&zone| Some(zone) != node.zone.as_ref())
        else {
            return Ok(());
        };
        let stored_zone =
            (node.zone.as_ref()).map_or("no zone".to_owned(), |zone| format!("zone {zone}"));
        anyhow::bail!(
            "--zone is {zone}, but node {id} has {stored_zone}, which cannot change; to move it, start \
             it without --zone, run `gyre drain {id}` and `gyre remove {id}`, and join with an empty \
             data directory",
            id = node.id
        )
    }

    /// Becomes a member and creates the new node's data directory at `path`.
    pub async fn join_cluster(
        &self,
        application: &Application,
        path: &Path,
        bundle: Option<&Bundle<'_>>,
        listen_ip: Option<IpAddr>,
        is_upgrade: bool,
    ) -> Result<()> {
        check_no_orphaned_data(path)?;
        let mut client_config = ClientConfig {
            waits_for_startup: true,
            ..ClientConfig::new(self.members.iter().map(|member| add_default_port(member)))
        };
        let (mut authority, mut is_insecure) = (None, false);
        if let Some(bundle) = bundle {
            is_insecure = bundle.read_bootstrap_config()?.server.is_insecure;
            authority = (!is_insecure)
                .then(|| bundle.read_authorities())
                .transpose()?;
            client_config.ca_certificate = authority
                .as_ref()
                .map(|authority| authority.join_certificates().into());
            client_config.token = Some(read_text(&bundle.token_path(TokenScope::Admin))?);
        }
        let client = Client::new(client_config)?;
        tracing::info!(members = self.members.join(","), "joining the cluster");
        let description: ClusterDescription = client
            .request(Method::GET, "/v1/cluster")
            .await
            .context(match bundle {
                Some(_) => "cannot join",
                None => "cannot join (a cluster from `gyre init` needs --bundle)",
            })?;
        let build = JobBuild::identify(application)?;
        let is_known = find_binary(&description.binaries, build.0.as_deref()).is_some();
        configure_node_job(
            application,
            &description.cluster,
            &description.job_file,
            is_known || is_upgrade,
        )
        .context("cannot join")?;

        let address = match &self.address {
            Some(address) => address.clone(),
            None => choose_loopback_address(&client, &description.cluster, path).await?,
        };
        ensure!(
            address.is_loopback() || bundle.is_some(),
            "--address {address} is not a loopback address, so it needs a cluster from `gyre init` and its --bundle"
        );
        ensure!(
            bundle.is_some()
                || description.cluster.initial_members.len() > 1
                || find_cluster_directory(path).is_some(),
            "--data-dir must be DIR/node-N to join the cluster of `gyre up --nodes 1 --data-dir DIR`, got {}; \
             an old copy of its first node could otherwise start alone",
            path.display()
        );
        // Joining evicts a member with the same address, so first prove that none is running there.
        let peer_address = address.peer_address();
        let listeners = (
            bind_listener(&address.to_string(), listen_ip).await?,
            bind_listener(&peer_address, listen_ip).await?,
        );
        drop(listeners);
        let credentials = authority
            .map(|authority| authority.issue_credentials(&address.host))
            .transpose()?;

        check_free_space(path)?;
        let (join_token, is_spare) = (rand::random::<u64>(), self.spare);
        let zone_parameter =
            (self.zone.as_ref()).map_or_else(String::new, |zone| format!("&zone={zone}"));
        let request = format!(
            "/v1/nodes?join_token={join_token}&http_address={address}&peer_address={peer_address}&is_spare={is_spare}{zone_parameter}"
        );
        let config = request_admission(&client, &request)
            .await
            .context("cannot join")?;
        let server = ServerFile {
            owner: None,
            access: description.access,
            awaits_load: true,
            is_insecure,
            pending_import: None,
            imported_job_versions: Vec::new(),
            job_build: is_known.then(|| build.name().to_owned()),
        };
        create_data_directory(
            path,
            &config,
            &server,
            &description.job_file,
            credentials.as_ref(),
        )
    }
}

/// Sends the join request to `path`. The log and the error explain a missing metadata quorum.
async fn request_admission(client: &Client, path: &str) -> Result<NodeConfig> {
    let fenced_client = client.with_membership_fences();
    let mut reply = pin!(fenced_client.request(Method::POST, path));
    let error = loop {
        let quorum_check = async {
            tokio::time::sleep(QUORUM_CHECK_INTERVAL).await;
            if let Some(description) = describe_missing_quorum(client).await {
                tracing::warn!("{description}");
            }
        };
        tokio::select! {
            result = &mut reply => match result {
                Ok(config) => return Ok(config),
                Err(error) if error.is_transient() => break anyhow::Error::from(error),
                Err(error) => return Err(error.into()),
            },
            () = quorum_check => {}
        }
    };
    Err(match describe_missing_quorum(client).await {
        Some(description) => error.context(description),
        None => error,
    })
}

/// Returns the awaited nodes and the remedy, if a member reports that it has no metadata quorum.
async fn describe_missing_quorum(client: &Client) -> Option<String> {
    let client = (client.with_first_node(0)).with_timeouts(STATUS_TIMEOUT, STATUS_TIMEOUT);
    let status = client.get_status().await.ok()?;
    let nodes = BTreeSet::from_iter(status.blocked_on.iter().map(|entry| entry.node));
    (!status.has_quorum).then(|| {
        format!(
            "the metadata group has no quorum, and `blocked_on` names the nodes {nodes:?}; start \
             those that are down; if one is lost for good, even at this node's address, run \
             `gyre remove NODE --accept-data-loss`, which can lose acknowledged input; see \
             GyreNoQuorum in the runbook"
        )
    })
}

/// Appends the default port to a bare host, and leaves a URL as it is.
fn add_default_port(member: &str) -> String {
    member
        .parse::<NodeAddress>()
        .map_or_else(|_| member.to_owned(), |address| address.to_string())
}

async fn choose_loopback_address(
    client: &Client,
    cluster: &ClusterConfig,
    path: &Path,
) -> Result<NodeAddress> {
    let first_address: NodeAddress = cluster.initial_members[0].http_address.parse()?;
    ensure!(
        first_address.is_loopback(),
        "pass --address with this machine's HOST or HOST:PORT"
    );
    if let Some(index) = parse_directory_index(path) {
        return first_address.add_port_offset(index);
    }
    let members = client.get_status().await?.nodes;
    (0..PEER_PORT_OFFSET.into())
        .filter_map(|offset| first_address.add_port_offset(offset).ok())
        .find(|address| {
            members
                .iter()
                .all(|member| member.http_address != address.to_string())
        })
        .context("no port is unused; pass --address")
}
