//! Plain HTTP access to the nodes, without retries or failover.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use reqwest::{Certificate, Method, RequestBuilder};

/// The same connection options as those of `gyre`.
#[derive(clap::Args)]
pub struct ConnectionArgs {
    /// The URLs of all nodes, separated by commas. The history names a node by its index here.
    #[arg(long = "url", env = "GYRE_URL", value_delimiter = ',', required = true)]
    urls: Vec<String>,
    /// A token that may write.
    #[arg(long, env = "GYRE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The certificate of the cluster's authority.
    #[arg(long, env = "GYRE_CA")]
    ca: Option<PathBuf>,
}

/// The nodes of one cluster.
pub struct Cluster {
    client: reqwest::Client,
    token: Option<String>,
    /// The base URL of each node.
    pub urls: Vec<String>,
}

impl Cluster {
    /// Prepares a client. It contacts no node.
    pub fn new(args: &ConnectionArgs) -> Result<Self> {
        #[allow(deprecated, reason = "ring lacks only post-quantum key exchange")]
        let provider = rustls::crypto::ring::default_provider();
        // The only error is that a provider is installed already.
        let _ = provider.install_default();
        let (scheme, certificates) = match &args.ca {
            Some(path) => {
                let pem = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
                ("https", Certificate::from_pem_bundle(&pem)?)
            }
            None => ("http", Vec::new()),
        };
        let client = reqwest::Client::builder()
            .no_proxy()
            .connect_timeout(Duration::from_secs(2))
            .tls_certs_only(certificates)
            .build()?;
        let urls = args.urls.iter().map(|url| match url.contains("://") {
            true => url.trim_end_matches('/').to_owned(),
            false => format!("{scheme}://{url}"),
        });
        Ok(Self {
            client,
            token: args.token.clone(),
            urls: urls.collect(),
        })
    }

    /// Returns the index of a random node.
    pub fn choose_node(&self) -> usize {
        rand::random_range(0..self.urls.len())
    }

    /// Starts a request for `path` on the node with index `node`.
    pub fn build_request(&self, method: Method, node: usize, path: &str) -> RequestBuilder {
        self.build_request_with_token(method, node, path, self.token.as_deref())
    }

    /// Like [`Self::build_request`], with `token` instead of the connection's.
    pub fn build_request_with_token(
        &self,
        method: Method,
        node: usize,
        path: &str,
        token: Option<&str>,
    ) -> RequestBuilder {
        let request = self
            .client
            .request(method, format!("{}{path}", self.urls[node]));
        match token {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }
}
