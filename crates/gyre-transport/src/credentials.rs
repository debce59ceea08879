//! Certificates with which the nodes of a cluster authenticate each other.

use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};
use serde::{Deserialize, Serialize};

/// The name in every node's certificate. Membership, not the host name, is what peers verify.
const PEER_NAME: &str = "node.gyre.internal";

/// A certificate or key that cannot be generated or used.
#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    /// A certificate could not be generated.
    #[error("cannot generate a certificate: {0}")]
    Generation(#[from] rcgen::Error),
    /// A certificate or key is not valid PEM.
    #[error("invalid PEM in the node's credentials: {0}")]
    Pem(#[from] rustls::pki_types::pem::Error),
    /// A certificate or key was rejected.
    #[error("invalid credentials: {0}")]
    Tls(#[from] rustls::Error),
    /// The authority's certificate was rejected.
    #[error("invalid authority certificate: {0}")]
    Verifier(#[from] rustls::server::VerifierBuilderError),
}

/// The root of trust of one cluster. Whoever holds its key can add nodes.
#[derive(Clone, Serialize, Deserialize)]
pub struct CertificateAuthority {
    /// The self-signed certificate, as PEM.
    pub certificate: String,
    /// The signing key, as PEM.
    pub private_key: String,
}

impl CertificateAuthority {
    /// Generates an authority with a new P-256 key.
    pub fn generate() -> Result<Self, CredentialsError> {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        Ok(Self {
            certificate: create_authority_parameters().self_signed(&key)?.pem(),
            private_key: key.serialize_pem(),
        })
    }

    /// Issues a node's credentials. They also serve HTTPS under the names or IP addresses `hosts`.
    pub fn issue_credentials(&self, hosts: &[&str]) -> Result<Credentials, CredentialsError> {
        let names = hosts
            .iter()
            .chain([&PEER_NAME])
            .map(|&name| name.to_owned());
        let mut parameters = CertificateParams::new(names.collect::<Vec<_>>())?;
        parameters
            .distinguished_name
            .push(DnType::CommonName, "Gyre node");
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        let authority_key = KeyPair::from_pem(&self.private_key)?;
        let issuer = Issuer::new(create_authority_parameters(), authority_key);
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        Ok(Credentials {
            authority_certificate: self.certificate.clone(),
            certificate: parameters.signed_by(&key, &issuer)?.pem(),
            private_key: key.serialize_pem(),
        })
    }
}

fn create_authority_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters
        .distinguished_name
        .push(DnType::CommonName, "Gyre cluster authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

/// One node's proof of membership.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    /// The certificates of the trusted authorities, as PEM. There are two while one replaces another.
    pub authority_certificate: String,
    /// The node's certificate, as PEM.
    pub certificate: String,
    /// The node's key, as PEM.
    pub private_key: String,
}

impl Credentials {
    /// Returns whether the certificate is valid for the name or IP address `host`.
    pub fn is_valid_for_host(&self, host: &str) -> Result<bool, CredentialsError> {
        let certificate = CertificateDer::from_pem_slice(self.certificate.as_bytes())?;
        let certificate = rustls::server::ParsedCertificate::try_from(&certificate)?;
        Ok(ServerName::try_from(host)
            .is_ok_and(|name| rustls::client::verify_server_name(&certificate, &name).is_ok()))
    }
}

/// Returns whether a node that trusts the PEM `authorities` accepts a peer with the PEM `certificate`.
pub fn is_certificate_trusted(
    certificate: &str,
    authorities: &str,
) -> Result<bool, CredentialsError> {
    let verifier =
        WebPkiClientVerifier::builder_with_provider(parse_roots(authorities)?, create_provider())
            .build()?;
    let certificate = CertificateDer::from_pem_slice(certificate.as_bytes())?;
    Ok(verifier
        .verify_client_cert(&certificate, &[], UnixTime::now())
        .is_ok())
}

fn parse_roots(authorities: &str) -> Result<Arc<RootCertStore>, CredentialsError> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(authorities.as_bytes()) {
        roots.add(certificate?)?;
    }
    Ok(Arc::new(roots))
}

fn create_provider() -> Arc<rustls::crypto::CryptoProvider> {
    #[allow(deprecated, reason = "ring lacks only post-quantum key exchange")]
    let mut provider = rustls::crypto::ring::default_provider();
    // AES-128 takes 10 rounds per block, and the default, AES-256, takes 14.
    let preferred_suite = rustls::CipherSuite::TLS13_AES_128_GCM_SHA256;
    (provider.cipher_suites).sort_by_key(|suite| suite.suite() != preferred_suite);
    // The default, P-384, takes milliseconds, and a restarted zone opens thousands of connections.
    // A server prefers P-384 whatever the order of the groups.
    provider.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
    Arc::new(provider)
}

/// The TLS configuration of both ends of a connection between nodes.
pub struct PeerTls {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl PeerTls {
    /// Configures TLS 1.3 such that each end requires a certificate from a trusted authority.
    pub fn new(credentials: &Credentials) -> Result<Self, CredentialsError> {
        let provider = create_provider();
        let roots = parse_roots(&credentials.authority_certificate)?;
        let chain = vec![CertificateDer::from_pem_slice(
            credentials.certificate.as_bytes(),
        )?];
        let key = PrivateKeyDer::from_pem_slice(credentials.private_key.as_bytes())?;

        let mut client = ClientConfig::builder_with_provider(Arc::clone(&provider))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(Arc::clone(&roots))
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        client.resumption = rustls::client::Resumption::disabled();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, Arc::clone(&provider));
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(chain, key)?;
        server.send_tls13_tickets = 0;
        Ok(Self {
            client: Arc::new(client),
            server: Arc::new(server),
        })
    }

    /// Creates the session of a connection that this node opens.
    pub fn create_client(&self) -> Result<rustls::Connection, rustls::Error> {
        let name = ServerName::try_from(PEER_NAME).expect("PEER_NAME is a DNS name");
        ClientConnection::new(Arc::clone(&self.client), name).map(Into::into)
    }

    /// Creates the session of a connection that this node accepts.
    pub fn create_server(&self) -> Result<rustls::Connection, rustls::Error> {
        ServerConnection::new(Arc::clone(&self.server)).map(Into::into)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn transfer_records(sender: &mut rustls::Connection, receiver: &mut rustls::Connection) {
        let mut bytes = Vec::new();
        sender.write_tls(&mut bytes).unwrap();
        receiver.read_tls(&mut &bytes[..]).unwrap();
        receiver.process_new_packets().unwrap();
    }

    #[test]
    fn peers_agree_on_x25519_in_one_round_trip() {
        let authority = CertificateAuthority::generate().unwrap();
        let tls = PeerTls::new(&authority.issue_credentials(&[]).unwrap()).unwrap();
        let (mut client, mut server) = (tls.create_client().unwrap(), tls.create_server().unwrap());
        transfer_records(&mut client, &mut server);
        transfer_records(&mut server, &mut client);
        assert!(!client.is_handshaking());
        let group = client.negotiated_key_exchange_group().unwrap();
        assert_eq!(group.name(), rustls::NamedGroup::X25519);
    }
}
