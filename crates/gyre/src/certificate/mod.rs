//! `gyre certificate`.
//!
//! One rule keeps a rotation safe: credentials are issued only if they and those of every running
//! member accept each other. The nodes can then adopt them in any order.

mod authorities;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use gyre_client::Method;
use gyre_http::{ClusterDescription, NodeCertificates};
use gyre_model::api::NodeStatus;
use gyre_node::DataDirectory;
use gyre_protocol::NodeId;
use gyre_tools::{ConnectionArgs, print_outcome};
use gyre_transport::{Credentials, is_certificate_trusted};

pub use self::authorities::Authorities;
use crate::address::NodeAddress;
use crate::bundle::Bundle;
use crate::process::get_program_name;

const MAX_CONCURRENT_REQUESTS: usize = 32;
const WITHOUT_TLS: &str = "the cluster does not use TLS, so it has no certificates";

/// Replace the nodes' certificates or their authority, one node at a time
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre certificate --bundle bundle renew
  gyre certificate --bundle bundle install --data-dir /var/lib/gyre    # on each host; then restart it
  gyre certificate --bundle bundle status

To replace the authority, run add-authority, switch-authority and retire-authority instead of renew,
and install the certificates on every node after each of them.")]
pub struct CertificateCommand {
    /// The directory that `gyre init` created
    #[arg(long, value_name = "DIR", default_value = "gyre-bundle", global = true)]
    bundle: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Put a new key and certificate for every member into the bundle
    Renew(ConnectionArgs),
    /// Create a second authority, and renew the certificates so that nodes trust both
    AddAuthority(ConnectionArgs),
    /// Renew the certificates with the new authority. Clients must already trust it
    SwitchAuthority(ConnectionArgs),
    /// Renew the certificates so that nodes no longer trust the old authority
    RetireAuthority(ConnectionArgs),
    /// Give a node its credentials from the bundle. It uses them from its next start
    Install {
        /// The node's data directory
        #[arg(long, value_name = "DIR", env = "GYRE_DATA_DIR")]
        data_dir: PathBuf,
    },
    /// List the members that do not run with the bundle's certificates yet, and the next step
    Status(ConnectionArgs),
}

struct Member {
    id: NodeId,
    address: NodeAddress,
    certificates: NodeCertificates,
}

impl CertificateCommand {
    pub async fn run(self) -> Result<()> {
        let bundle = Bundle(&self.bundle);
        match &self.action {
            Action::Renew(connection) => renew_certificates(&bundle, connection, |_| Ok(())).await,
            Action::AddAuthority(connection) => {
                renew_certificates(&bundle, connection, add_authority).await
            }
            Action::SwitchAuthority(connection) => {
                renew_certificates(&bundle, connection, switch_authority).await
            }
            Action::RetireAuthority(connection) => {
                renew_certificates(&bundle, connection, retire_authority).await
            }
            Action::Install { data_dir } => install_credentials(&bundle, data_dir),
            Action::Status(connection) => {
                print_next_steps(&bundle, &list_members(connection).await?)
            }
        }
    }
}

fn add_authority(authorities: &mut Authorities) -> Result<()> {
    ensure!(
        authorities.previous_certificate.is_none(),
        "the previous authority is still trusted; run retire-authority first"
    );
    (authorities.next).get_or_insert(Authorities::generate()?.signer);
    Ok(())
}

fn switch_authority(authorities: &mut Authorities) -> Result<()> {
    if let Some(next) = authorities.next.take() {
        authorities.previous_certificate =
            Some(std::mem::replace(&mut authorities.signer, next).certificate);
    }
    ensure!(
        authorities.previous_certificate.is_some(),
        "the bundle has no second authority; run add-authority first"
    );
    Ok(())
}

fn retire_authority(authorities: &mut Authorities) -> Result<()> {
    ensure!(
        authorities.next.is_none(),
        "the old authority still signs the certificates; run switch-authority first"
    );
    authorities.previous_certificate = None;
    Ok(())
}

async fn renew_certificates(
    bundle: &Bundle<'_>,
    connection: &ConnectionArgs,
    change_authorities: fn(&mut Authorities) -> Result<()>,
) -> Result<()> {
    let members = list_members(connection).await?;
    let mut authorities = bundle.read_authorities()?;
    change_authorities(&mut authorities)?;
    for Member {
        id,
        address,
        certificates,
    } in &members
    {
        let credentials = authorities.issue_credentials(&address.host)?;
        ensure!(
            can_connect(
                &credentials,
                &certificates.certificate,
                &certificates.authorities
            )?,
            "node {id} at {address} could not connect to nodes with the new certificates, so nothing was changed; \
             check that --bundle is this cluster's, install its current certificates there and restart the node"
        );
    }
    bundle.write_certificates(&authorities, members.iter().map(|it| (it.id, &it.address)))?;
    print_next_steps(bundle, &members)
}

/// Returns whether a node with `credentials` and one with `certificate` and `authorities` accept each other.
fn can_connect(credentials: &Credentials, certificate: &str, authorities: &str) -> Result<bool> {
    Ok(
        is_certificate_trusted(&credentials.certificate, authorities)?
            && is_certificate_trusted(certificate, &credentials.authority_certificate)?,
    )
}

async fn list_members(connection: &ConnectionArgs) -> Result<Vec<Member>> {
    let client = connection.connect()?;
    let mut nodes = client.get_status().await?.nodes;
    nodes.retain(|node| node.state != "removed");
    let describe_member = async |NodeStatus {
                                     id, http_address, ..
                                 }| {
        let client = client.with_addresses([http_address.as_str()]);
        let description: ClusterDescription = (client.request(Method::GET, "/v1/cluster").await)
            .with_context(|| {
                format!("node {id} must report its certificates; if it is down, start or remove it")
            })?;
        Ok(Member {
            id: NodeId(id),
            address: http_address.parse()?,
            certificates: description.certificates.context(WITHOUT_TLS)?,
        })
    };
    let members = stream::iter(nodes).map(describe_member);
    members
        .buffered(MAX_CONCURRENT_REQUESTS)
        .try_collect()
        .await
}

fn print_next_steps(bundle: &Bundle<'_>, members: &[Member]) -> Result<()> {
    let (authorities, program) = (bundle.read_authorities()?, get_program_name());
    // A node that has joined since the last renewal has no credentials in the bundle.
    let is_outdated = |member: &&Member| {
        member.certificates.authorities != authorities.join_certificates()
            || (bundle.read_credentials(member.id))
                .is_ok_and(|it| it.certificate != member.certificates.certificate)
    };
    let outdated_members = Vec::from_iter(members.iter().filter(is_outdated));
    if outdated_members.is_empty() {
        print_outcome("All nodes run with the bundle's certificates.")?;
    } else {
        print_outcome(format_args!(
            "On one of these hosts at a time, copy the bundle's nodes/ID.json, run `{program} certificate install`,\n\
             restart the node, and wait until the redundancy is full:"
        ))?;
    }
    for Member { id, address, .. } in outdated_members {
        print_outcome(format_args!("  node {id} at {address}"))?;
    }
    let path = bundle.certificate_path();
    let next_step = match (authorities.next, authorities.previous_certificate) {
        (Some(_), _) => format!(" Then run `{program} certificate switch-authority`."),
        (_, Some(_)) => format!(" Then run `{program} certificate retire-authority`."),
        _ => String::new(),
    };
    Ok(print_outcome(format_args!(
        "Every client should have the current {}.{next_step}",
        path.display()
    ))?)
}

fn install_credentials(bundle: &Bundle<'_>, data_directory: &Path) -> Result<()> {
    let (node, current) = DataDirectory::read_identity(data_directory)?;
    let current = current.context(WITHOUT_TLS)?;
    let credentials = bundle.read_credentials(node)?;
    ensure!(
        can_connect(
            &credentials,
            &current.certificate,
            &current.authority_certificate
        )?,
        "the certificates in {} do not follow those of node {node}; copy the current bundle of its cluster",
        bundle.0.display()
    );
    DataDirectory::stage_credentials(data_directory, &credentials)?;
    Ok(print_outcome(format_args!(
        "Node {node} uses the new certificates from its next start."
    ))?)
}
