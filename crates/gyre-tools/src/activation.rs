//! `gyre activate`, and the activation that `gyre up` and `gyre load --initial` send.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use gyre_client::{Client, ClientError, Method};
use gyre_model::api::{ActivationPhase, ActivationStatus, ErrorCode};
use tokio::time::{Instant, sleep};

use crate::activation_permit::{PermitState, read_permit, spend_permit};
use crate::{ConnectionArgs, print_diagnostic, print_outcome};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The wait after which its cause is printed.
const REPORT_DELAY: Duration = Duration::from_secs(5);

/// Start a new cluster, or its only member after a restart
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre activate                  Once the nodes of `gyre init` or `gyre restore` run
  gyre activate --allow-joins    For a cluster of one host that will grow

Do not run it while an existing cluster's other members are unreachable: nodes with empty or old
disks would start a second history, whose input is lost.")]
pub struct ActivateCommand {
    /// Let a cluster that was created with one host accept joins. It then needs this command at
    /// each restart while it has one member
    #[arg(long)]
    allow_joins: bool,
    /// Confirm that all earlier images and copies of the node's data directory are deleted.
    /// --allow-joins needs this after the first activation
    #[arg(long, requires = "allow_joins")]
    confirm_images_deleted: bool,
    /// Found the cluster although it has run before. Every node that has ever been a member must be
    /// wiped or destroyed
    #[arg(long)]
    start_over: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

impl ActivateCommand {
    /// Runs the command.
    ///
    /// # Errors
    ///
    /// Fails if a node refuses, or if the cluster is not active within `--retry-timeout`.
    pub async fn run(self) -> Result<()> {
        let activator = Activator {
            founding_proof: match self.start_over {
                true => FoundingProof::Confirmation,
                false => FoundingProof::NoSpentPermit,
            },
            activates_sole_member: true,
            allow_joins: self.allow_joins,
            confirm_images_deleted: self.confirm_images_deleted,
            ..self.connection.create_activator()?
        };
        Ok(print_outcome(
            match activator.activate_cluster().await?.allows_joins {
                true => "The cluster is active.",
                false => "The cluster is active. It restarts unattended, and refuses joins.",
            },
        )?)
    }
}

/// Founds the cluster of `client` if it is new. Without the admin scope, that is left to an operator.
pub(crate) async fn activate_new_cluster(
    connection: &ConnectionArgs,
    client: &Client,
) -> Result<()> {
    let (status, activator) = (client.get_status().await?, connection.create_activator()?);
    let result = match status.has_quorum || status.complete_epoch.is_some() {
        true => activator.record_running_cluster().await,
        false => activator.activate_cluster().await.map(drop),
    };
    match result {
        Err(error)
            if error.downcast_ref().and_then(ClientError::code) == Some(ErrorCode::Forbidden) =>
        {
            Ok(())
        }
        result => result,
    }
}

/// What shows that a cluster is new, besides the empty disks of its founding nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FoundingProof {
    /// `gyre init` has issued a permit on this machine, and the cluster has not run since.
    UnspentPermit,
    /// The operator asks for the activation, and this machine has not seen the cluster run.
    NoSpentPermit,
    /// The operator has confirmed that no former member is left.
    Confirmation,
    /// None is needed, because the caller sees the directories of all members. It uses no permit.
    None,
}

/// Activates the processes that a cluster waits for.
pub struct Activator {
    /// A client of any of the nodes.
    pub client: Client,
    /// Whether to contact the founding nodes at the addresses that the cluster reports.
    pub uses_reported_addresses: bool,
    /// How long to wait until the cluster is active.
    pub timeout: Duration,
    /// Whether to print what a long wait is for.
    pub reports_wait: bool,
    /// What the founding of the cluster requires.
    pub founding_proof: FoundingProof,
    /// Whether to activate the only member of an existing cluster too.
    pub activates_sole_member: bool,
    /// The parameter of `POST /v1/activation`.
    pub allow_joins: bool,
    /// The parameter of `POST /v1/activation`.
    pub confirm_images_deleted: bool,
}

/// A node's reply, and a client of only that node.
type NodeReply = (ActivationStatus, Client);

impl Activator {
    /// Returns the status of the first node that is active.
    ///
    /// A new cluster is founded only while all of its founding nodes reply that they are new, no
    /// reply shows that the cluster has run, and `founding_proof` holds.
    ///
    /// # Errors
    ///
    /// Fails if a node refuses, or after `timeout`.
    pub async fn activate_cluster(&self) -> Result<ActivationStatus> {
        let started_at = Instant::now();
        let (mut founding_nodes, mut has_reported) = (BTreeMap::new(), !self.reports_wait);
        // Behind a load balancer, each round reaches another node.
        let mut replies = BTreeMap::<u32, NodeReply>::new();
        for round in 0.. {
            let mut last_error = None;
            for result in self.query_nodes(round, &founding_nodes, &replies).await {
                match result {
                    Ok((status, client)) => {
                        founding_nodes.clone_from(&status.founding_nodes);
                        replies.insert(status.node, (status, client));
                    }
                    Err(error) if error.is_transient() => last_error = Some(error),
                    Err(error) => return Err(error.into()),
                }
            }
            let mut statuses = replies.values().map(|(status, _)| status);
            if let Some(status) = statuses.find(|status| {
                status.phase == ActivationPhase::Active && !self.must_allow_joins(status)
            }) {
                self.record_founding(status)?;
                return Ok(status.clone());
            }
            let mut cause = "the activated nodes have not elected a leader".to_owned();
            match self.select_nodes(&replies, &founding_nodes) {
                Ok(nodes) => {
                    let selected = nodes.iter().filter_map(|node| replies.remove(node));
                    for result in join_all(selected.map(|reply| self.activate_node(reply))).await {
                        match result {
                            // A conflict means that the process has been replaced.
                            Err(error)
                                if error.is_transient()
                                    || error.code() == Some(ErrorCode::Conflict) =>
                            {
                                last_error = Some(error)
                            }
                            result => result?,
                        }
                    }
                }
                Err(obstacle) => cause = obstacle,
            }
            if let Some(error) = last_error {
                cause = format!("{cause}: {error}");
            }
            let elapsed = started_at.elapsed();
            if elapsed >= self.timeout {
                bail!("the cluster is not active: {cause}");
            }
            if elapsed >= REPORT_DELAY && !std::mem::replace(&mut has_reported, true) {
                print_diagnostic(format_args!("Waiting for the cluster: {cause}"));
            }
            sleep((elapsed / 10).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
        }
        unreachable!("the rounds are unbounded")
    }

    /// Spends the permit of the client's cluster, which is known to have run.
    async fn record_running_cluster(&self) -> Result<()> {
        self.record_founding(&self.client.request(Method::GET, "/v1/activation").await?)
    }

    /// Spends the permit of the cluster of `status`. Only an unspent one must be writable.
    fn record_founding(&self, status: &ActivationStatus) -> Result<()> {
        if self.founding_proof == FoundingProof::None {
            return Ok(());
        }
        match read_permit(&status.cluster_id)? {
            PermitState::Unspent => spend_permit(&status.cluster_id)?,
            PermitState::Absent => _ = spend_permit(&status.cluster_id),
            PermitState::Spent => {}
        }
        Ok(())
    }

    /// Returns why the cluster `cluster_id` must not be founded, unless `founding_proof` holds.
    fn check_founding_proof(&self, cluster_id: &str) -> Result<(), String> {
        if matches!(
            self.founding_proof,
            FoundingProof::Confirmation | FoundingProof::None
        ) {
            return Ok(());
        }
        match read_permit(cluster_id).map_err(|error| format!("{error:#}"))? {
            PermitState::Spent => Err(format!(
                "cluster {cluster_id} has run before, but its founding nodes have empty disks; start its other members, or run `gyre activate --start-over` if none is left"
            )),
            PermitState::Absent if self.founding_proof == FoundingProof::UnspentPermit => {
                Err(format!(
                    "nothing shows that cluster {cluster_id} is new, because `gyre init` did not run on this machine and account; if it is new, run `gyre activate`, and otherwise start its other members"
                ))
            }
            PermitState::Absent | PermitState::Unspent => Ok(()),
        }
    }

    /// Asks one of the client's URLs, by `round`, the `founding_nodes`, and the other nodes whose
    /// `replies` prevent the founding.
    async fn query_nodes(
        &self,
        round: usize,
        founding_nodes: &BTreeMap<u32, String>,
        replies: &BTreeMap<u32, NodeReply>,
    ) -> Vec<Result<NodeReply, ClientError>> {
        let client = self.client.with_timeouts(ATTEMPT_TIMEOUT, Duration::ZERO);
        let rejoining_nodes = replies.values().filter(|(status, _)| {
            status.phase == ActivationPhase::Rejoining && !founding_nodes.contains_key(&status.node)
        });
        let clients = (founding_nodes.values())
            .filter(|_| self.uses_reported_addresses)
            .map(|address| client.with_addresses([address.as_str()]))
            .chain(rejoining_nodes.map(|(_, client)| client.clone()))
            .chain([client.with_first_node(round)]);
        join_all(
            clients.map(async |client| {
                Ok((client.request(Method::GET, "/v1/activation").await?, client))
            }),
        )
        .await
    }

    /// Returns the nodes to activate, or why none can be.
    fn select_nodes(
        &self,
        replies: &BTreeMap<u32, NodeReply>,
        founding_nodes: &BTreeMap<u32, String>,
    ) -> Result<Vec<u32>, String> {
        let find_node = |phase| {
            (replies.iter())
                .find_map(|(&node, (status, _))| (status.phase == phase).then_some(node))
        };
        if let Some(node) = find_node(ActivationPhase::Active) {
            return Ok(vec![node]);
        }
        if let Some(node) = find_node(ActivationPhase::SoleMember) {
            return (self.activates_sole_member.then(|| vec![node])).ok_or_else(|| {
                format!("node {node} has restarted as the only member, and needs `gyre activate`")
            });
        }
        if let Some(node) = find_node(ActivationPhase::Rejoining) {
            return Err(format!(
                "the cluster already exists, and node {node} waits for its other members; see `gyre status`"
            ));
        }
        match (founding_nodes.iter()).find(|(node, _)| !replies.contains_key(node)) {
            Some((node, address)) => Err(format!("node {node} at {address} has not replied")),
            None => {
                let (status, _) = replies.values().next().ok_or("no node has replied")?;
                self.check_founding_proof(&status.cluster_id)?;
                Ok(founding_nodes.keys().copied().collect())
            }
        }
    }

    fn must_allow_joins(&self, status: &ActivationStatus) -> bool {
        self.allow_joins && !status.allows_joins
    }

    async fn activate_node(&self, (status, client): NodeReply) -> Result<(), ClientError> {
        if status.is_activated && !self.must_allow_joins(&status) {
            return Ok(());
        }
        let path = format!(
            "/v1/activation?incarnation={}&allow_joins={}&confirm_images_deleted={}",
            status.incarnation, self.allow_joins, self.confirm_images_deleted
        );
        let _: ActivationStatus = client.request(Method::POST, &path).await?;
        Ok(())
    }
}
