//! The directory that `gyre init` creates.
//!
//! | Entry | Content | Needed by |
//! |---|---|---|
//! | `cluster.json` | The initial members, the job and the hashes of the tokens | Every initial member |
//! | `nodes/ID.json` | One initial member's certificate and key | That initial member |
//! | `authority.json` | The key that signs certificates | A joining node |
//! | `client/` | `ca.pem`, `urls` and one `SCOPE.token` per scope | Clients, a joining node |

use std::path::{Path, PathBuf};

use anyhow::Result;
use gyre_http::TokenScope;
use gyre_node::NodeConfig;
use gyre_protocol::{ClusterConfig, NodeDescriptor, NodeId};
use gyre_transport::Credentials;
use serde::{Deserialize, Serialize};

use crate::address::NodeAddress;
use crate::certificate::Authorities;
use crate::files::{read_json, write_json, write_text};
use crate::node::{ServerFile, create_data_directory};

/// Everything that an initial member needs, except for its credentials.
#[derive(Serialize, Deserialize)]
pub struct BootstrapConfig {
    pub cluster: ClusterConfig,
    pub server: ServerFile,
    pub job_file: String,
}

impl BootstrapConfig {
    /// Creates the data directory of `initial_member` at `path`.
    pub fn create_initial_member(
        &self,
        path: &Path,
        initial_member: &NodeDescriptor,
        credentials: Option<&Credentials>,
    ) -> Result<()> {
        let config = NodeConfig {
            node: initial_member.clone(),
            cluster: self.cluster.clone(),
            join_view: None,
        };
        create_data_directory(path, &config, &self.server, &self.job_file, credentials)
    }
}

/// The paths and files of a bundle.
pub struct Bundle<'a>(pub &'a Path);

impl Bundle<'_> {
    pub fn read_bootstrap_config(&self) -> Result<BootstrapConfig> {
        read_json(&self.bootstrap_config_path())
    }

    pub fn write_bootstrap_config(&self, bootstrap_config: &BootstrapConfig) -> Result<()> {
        write_json(&self.bootstrap_config_path(), bootstrap_config)
    }

    pub fn read_credentials(&self, node: NodeId) -> Result<Credentials> {
        read_json(&self.credentials_path(node))
    }

    pub fn read_authorities(&self) -> Result<Authorities> {
        read_json(&self.authority_path())
    }

    /// Stores `authorities`, and new credentials from them for the host of each of `nodes`.
    pub fn write_certificates<'a>(
        &self,
        authorities: &Authorities,
        nodes: impl IntoIterator<Item = (NodeId, &'a NodeAddress)>,
    ) -> Result<()> {
        write_json(&self.authority_path(), authorities)?;
        write_text(&self.certificate_path(), &authorities.join_certificates())?;
        for (node, address) in nodes {
            write_json(
                &self.credentials_path(node),
                &authorities.issue_credentials(&address.host)?,
            )?;
        }
        Ok(())
    }

    /// Returns the path of the authority's certificate, with which clients verify nodes.
    pub fn certificate_path(&self) -> PathBuf {
        self.0.join("client/ca.pem")
    }

    /// Returns the path of the initial members' comma-separated URLs.
    pub fn urls_path(&self) -> PathBuf {
        self.0.join("client/urls")
    }

    pub fn token_path(&self, scope: TokenScope) -> PathBuf {
        self.0.join(format!("client/{}.token", scope.name()))
    }

    pub fn bootstrap_config_path(&self) -> PathBuf {
        self.0.join("cluster.json")
    }

    fn credentials_path(&self, node: NodeId) -> PathBuf {
        self.0.join(format!("nodes/{node}.json"))
    }

    fn authority_path(&self) -> PathBuf {
        self.0.join("authority.json")
    }
}
