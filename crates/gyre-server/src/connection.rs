//! Accepting connections, with TLS and with limits on their number and idle time.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use gyre_cluster::Credentials;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

const MAX_CONNECTIONS: usize = 4096;

/// The size of a connection's read buffer, which also limits a request's header.
const MAX_BUFFER_BYTES: usize = 64 << 10;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// The time allowed for a complete header, counted from the end of the previous reply.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);

/// How long a client may leave a reply unread. Until then, a download keeps its resources.
#[cfg(target_os = "linux")]
const WRITE_TIMEOUT: Duration = Duration::from_secs(300);

/// How long a finished connection discards input before it closes.
const LINGER_TIMEOUT: Duration = Duration::from_secs(3);

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A node's certificate or key cannot serve HTTPS.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// The certificate or key is not valid PEM.
    #[error("invalid PEM in the node's credentials: {0}")]
    Pem(#[from] rustls::pki_types::pem::Error),
    /// The certificate or key was rejected.
    #[error("invalid credentials: {0}")]
    Rejected(#[from] rustls::Error),
}

/// Creates an acceptor that presents the node's certificate and asks clients for none.
pub fn create_tls_acceptor(credentials: &Credentials) -> Result<TlsAcceptor, TlsError> {
    let certificate = CertificateDer::from_pem_slice(credentials.certificate.as_bytes())?;
    let key = PrivateKeyDer::from_pem_slice(credentials.private_key.as_bytes())?;
    #[allow(deprecated, reason = "ring lacks only post-quantum key exchange")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![certificate], key)?;
    Ok(Arc::new(config).into())
}

/// Serves `router` over HTTP/1.1 on `listener`, inside TLS if there is an acceptor.
pub async fn serve(listener: TcpListener, tls: Option<TlsAcceptor>, router: Router) -> Infallible {
    let connection_limit = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        // Closing at once lets the client fail over to another node.
        let Ok(permit) = Arc::clone(&connection_limit).try_acquire_owned() else {
            tracing::debug!("closing a connection beyond the limit of {MAX_CONNECTIONS}");
            continue;
        };
        let (tls, router) = (tls.clone(), router.clone());
        tokio::spawn(async move {
            if let Err(error) = serve_connection(stream, tls, router).await {
                tracing::debug!(%error, "HTTP connection failed");
            }
            drop(permit);
        });
    }
}

async fn serve_connection(
    mut stream: TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(WRITE_TIMEOUT))?;
    let result = match tls {
        Some(tls) => {
            let session = timeout(HANDSHAKE_TIMEOUT, tls.accept(&mut stream)).await??;
            serve_requests(session, router).await
        }
        None => serve_requests(&mut stream, router).await,
    };
    // Closing a socket with unread input resets it, and a client that is still sending a refused
    // body would lose the reply that says why.
    _ = stream.shutdown().await;
    _ = timeout(
        LINGER_TIMEOUT,
        tokio::io::copy(&mut stream, &mut tokio::io::sink()),
    )
    .await;
    result.map_err(io::Error::other)
}

async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
) -> hyper::Result<()> {
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
        .await
}
