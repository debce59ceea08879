//! The authorities of a bundle.

use anyhow::Result;
use gyre_transport::{CertificateAuthority, Credentials};
use serde::{Deserialize, Serialize};

/// The authority that signs certificates and, during a replacement, another one that is trusted.
#[derive(Serialize, Deserialize)]
pub struct Authorities {
    #[serde(flatten)]
    pub(super) signer: CertificateAuthority,
    /// The authority that signs after the switch.
    pub(super) next: Option<CertificateAuthority>,
    /// The certificate of the authority that signed before the switch.
    pub(super) previous_certificate: Option<String>,
}

impl Authorities {
    /// Generates the only authority of a new cluster.
    pub fn generate() -> Result<Self> {
        Ok(Self {
            signer: CertificateAuthority::generate()?,
            next: None,
            previous_certificate: None,
        })
    }

    /// Returns the certificates of all trusted authorities as PEM, oldest first.
    pub fn join_certificates(&self) -> String {
        let next_certificate = self.next.as_ref().map(|it| &it.certificate);
        let certificates = (self.previous_certificate.iter())
            .chain([&self.signer.certificate])
            .chain(next_certificate);
        certificates.map(String::as_str).collect()
    }

    /// Issues the credentials of a node on `host`.
    pub fn issue_credentials(&self, host: &str) -> Result<Credentials> {
        Ok(Credentials {
            authority_certificate: self.join_certificates(),
            ..self.signer.issue_credentials(&[host])?
        })
    }
}
