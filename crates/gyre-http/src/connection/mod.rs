//! Accepting connections, with TLS and with limits on their number, memory and idle time.

mod download_memory;
mod memory_pool;
mod read_limit;
mod reply_budget;
mod reservation;
mod table;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{Version, header};
use axum::response::IntoResponse;
use futures::{FutureExt, TryFutureExt};
use gyre_model::api::ErrorCode;
use gyre_transport::{Credentials, DescriptorShares};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

pub(crate) use self::download_memory::{DownloadMemory, HeldBytes};
pub use self::memory_pool::SpareMemory;
#[cfg(test)]
pub(crate) use self::memory_pool::tests::create_spare_memory;
pub(crate) use self::memory_pool::{MemoryPermit, MemoryPool};
pub(crate) use self::read_limit::{ReadLimit, limit_reads};
pub(crate) use self::reply_budget::BYTES_PER_ROW;
pub use self::reply_budget::ReplyBudget;
pub(crate) use self::reservation::Reservation;
use self::table::{Connection, ConnectionTable, MonitoredBody, MonitoredWriter};
use crate::ApiError;

const MAX_CONNECTIONS: usize = 6144;

/// The unsent bytes that the kernel holds per socket. By default they can be several MiB.
#[cfg(target_os = "linux")]
const MAX_KERNEL_UNSENT_BYTES: u32 = 64 << 10;

/// The size of a connection's read buffer, and the limit of a request's header.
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

fn get_max_connection_count() -> usize {
    MAX_CONNECTIONS.min(DescriptorShares::from_process_limit().client_connection_count)
}

/// Serves `router` over HTTP/1.1 on `listener`, inside TLS if there is an acceptor.
///
/// Requests borrow from `spare_memory` what exceeds their fixed shares of its limit.
pub async fn serve(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    router: Router,
    spare_memory: Arc<SpareMemory>,
) -> Infallible {
    let table = ConnectionTable::new(get_max_connection_count());
    accept_connections(listener, tls, router, spare_memory, table).await
}

async fn accept_connections(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    router: Router,
    spare_memory: Arc<SpareMemory>,
    table: Arc<ConnectionTable>,
) -> Infallible {
    let budget = ReplyBudget::new(spare_memory.compute_share_bytes(), &spare_memory);
    tokio::spawn(budget.clone().enforce_limit(Arc::clone(&table)));
    let server = Arc::new(HttpServer {
        tls,
        router: TowerToHyperService::new(router),
        budget,
    });
    loop {
        let mut stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        // Closing at once lets the client fail over to another node.
        let Some(registration) = table.register_connection().await else {
            tracing::debug!("closing a connection, because all others are being served");
            continue;
        };
        let server = Arc::clone(&server);
        tokio::spawn(async move {
            let connection = &registration.connection;
            let result = tokio::select! {
                result = server.serve_connection(&mut stream, connection) => result,
                // A reset also frees the kernel's buffers.
                () = connection.wait_for_eviction() => {
                    socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO))
                }
            };
            if let Err(error) = result {
                tracing::debug!(%error, "HTTP connection failed");
            }
            drop((stream, registration));
        });
    }
}

struct HttpServer {
    tls: Option<TlsAcceptor>,
    router: TowerToHyperService<Router>,
    budget: ReplyBudget,
}

impl HttpServer {
    async fn serve_connection(
        &self,
        stream: &mut TcpStream,
        connection: &Arc<Connection>,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        {
            let socket = socket2::SockRef::from(&*stream);
            socket.set_tcp_user_timeout(Some(WRITE_TIMEOUT))?;
            socket.set_tcp_notsent_lowat(MAX_KERNEL_UNSENT_BYTES)?;
        }
        let (reader, writer) = stream.split();
        let socket = tokio::io::join(reader, MonitoredWriter::new(writer, connection));
        let result = match &self.tls {
            Some(tls) => {
                let session = timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await??;
                self.serve_requests(session, connection).await
            }
            None => self.serve_requests(socket, connection).await,
        };
        // A shutdown would make the part that was sent pass for the whole reply.
        if connection.has_unfinished_unframed_reply() {
            return result.map_err(io::Error::other);
        }
        // Closing a socket with unread input resets it, and a client that is still sending a refused
        // body would lose the reply that says why.
        _ = stream.shutdown().await;
        _ = timeout(
            LINGER_TIMEOUT,
            tokio::io::copy(stream, &mut tokio::io::sink()),
        )
        .await;
        result.map_err(io::Error::other)
    }

    async fn serve_requests(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        connection: &Arc<Connection>,
    ) -> hyper::Result<()> {
        let service = service_fn(|mut request: hyper::Request<Incoming>| {
            let (budget, connection) = (self.budget.clone(), Arc::clone(connection));
            request
                .extensions_mut()
                .insert(budget.bind_connection(&connection));
            let active_request = connection.begin_request();
            let request = request.map(|body| MonitoredBody::new(body, Arc::clone(&connection)));
            let is_chunking_supported = request.version() >= Version::HTTP_11;
            let response = catch_handler_panic(self.router.call(request));
            let response = response.unwrap_or_else(|error| Ok(error.into_response()));
            response.map_ok(move |response| {
                if !is_chunking_supported
                    && !response.headers().contains_key(header::CONTENT_LENGTH)
                    && !response.body().is_end_stream()
                {
                    connection.begin_unframed_reply();
                }
                let track_frame = move |frame: Frame<_>| {
                    _ = &active_request;
                    frame.map_data(|bytes| budget.track_chunk(&connection, bytes))
                };
                response.map(|body| body.map_frame(track_frame))
            })
        });
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            .max_buf_size(MAX_BUFFER_BYTES)
            .max_header_size(MAX_BUFFER_BYTES)
            // Otherwise a chunk could be copied, and would leave the budget before it is sent.
            .writev(true)
            .serve_connection(TokioIo::new(stream), service)
            .await
    }
}

/// Returns a 500 error if `handler` panics, as the job's code may when it converts a key or a row.
pub(crate) async fn catch_handler_panic<T>(
    handler: impl Future<Output = T>,
) -> Result<T, ApiError> {
    (AssertUnwindSafe(handler).catch_unwind().await).map_err(|_| {
        let message = "the handler of this request panicked; see the node's log";
        ApiError::new(ErrorCode::Internal, message)
    })
}
