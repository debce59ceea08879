//! Moving a member to another address.

use std::path::Path;

use anyhow::{Result, ensure};
use gyre_node::DataDirectory;
use gyre_transport::is_certificate_trusted;

use crate::address::NodeAddress;
use crate::bundle::Bundle;

/// Gives the node at `path` a certificate for the host of `address`, if it lacks one and `bundle`
/// has an authority that the node trusts. Its peers accept the former certificate too.
pub fn stage_certificate(
    path: &Path,
    address: &NodeAddress,
    bundle: Option<Bundle<'_>>,
) -> Result<()> {
    let (_, Some(current)) = DataDirectory::read_identity(path)? else {
        return Ok(());
    };
    if current.is_valid_for_host(&address.host)? {
        return Ok(());
    }
    if let Some(Ok(authorities)) = bundle.map(|bundle| bundle.read_authorities()) {
        let mut credentials = authorities.issue_credentials(&address.host)?;
        if is_certificate_trusted(&credentials.certificate, &current.authority_certificate)? {
            credentials.authority_certificate = current.authority_certificate;
            return Ok(DataDirectory::stage_credentials(path, &credentials)?);
        }
    }
    tracing::warn!(
        "the node's certificate does not name {}, so HTTPS clients will refuse it; start it once \
         with a --bundle that has the current authority.json",
        address.host
    );
    Ok(())
}

/// Stores `address` in `directory` if it differs. Only a cluster that `is_from_bundle` may leave loopback.
pub fn store_address(
    directory: &mut DataDirectory,
    address: &NodeAddress,
    is_from_bundle: bool,
) -> Result<()> {
    if address.to_string() == directory.config().node.http_address {
        return Ok(());
    }
    ensure!(
        address.is_loopback() || is_from_bundle,
        "--address {address} is not a loopback address, so it needs a cluster from `gyre init`"
    );
    tracing::info!(%address, "changing the node's address");
    Ok(directory.change_addresses(address.to_string(), address.peer_address())?)
}
