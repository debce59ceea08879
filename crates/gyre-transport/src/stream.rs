//! A non-blocking TCP socket with optional TLS.

use std::io::{self, ErrorKind, Read, Write};
use std::time::Duration;

use gyre_protocol::metrics::{Metric, Registry};
use mio::net::TcpStream;
use socket2::{SockRef, TcpKeepalive};

use super::frame::{FrameDecoder, FrameEncoder};

/// The silence after which the kernel probes an idle connection. A node of a large cluster
/// has hundreds of those, and each probe costs two packets. Failure detection does not rely on it.
const KEEPALIVE_TIME: Duration = Duration::from_secs(20);

/// Counts system calls and the bytes that they carried, TLS overhead included.
#[derive(Clone, Debug)]
pub struct SocketMetrics {
    write_count: Metric,
    written_bytes: Metric,
    read_count: Metric,
    read_bytes: Metric,
}

impl SocketMetrics {
    pub fn register(registry: &Registry) -> Self {
        let register = |name, help| registry.register_counter(name, help, &[]);
        Self {
            write_count: register("socket_writes", "Writes to sockets of other nodes."),
            written_bytes: register("socket_written_bytes", "Bytes written to other nodes."),
            read_count: register("socket_reads", "Reads from sockets of other nodes."),
            read_bytes: register("socket_read_bytes", "Bytes read from other nodes."),
        }
    }
}

/// One end of a connection.
#[derive(Debug)]
pub struct PeerStream {
    socket: TcpStream,
    tls: Option<Box<rustls::Connection>>,
    metrics: SocketMetrics,
}

impl PeerStream {
    /// Configures `socket` for latency and for prompt detection of a lost peer.
    pub fn new(
        socket: TcpStream,
        tls: Option<rustls::Connection>,
        metrics: SocketMetrics,
    ) -> io::Result<Self> {
        let options = SockRef::from(&socket);
        options.set_tcp_nodelay(true)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_TIME);
        options.set_tcp_keepalive(&keepalive.with_interval(Duration::from_secs(1)))?;
        #[cfg(target_os = "linux")]
        {
            // A partition in either direction stops acknowledgements. Closing the connection
            // avoids waiting out TCP's exponential backoff after the partition has healed.
            options.set_tcp_user_timeout(Some(Duration::from_secs(3)))?;
            // Unsent bulk data stays in the encoder, where urgent records can pass it.
            options.set_tcp_notsent_lowat(256 << 10)?;
            // A round is a burst, which BBR would pace at the connection's mean rate. Every user may
            // select Reno; CUBIC may be missing or restricted.
            (options.set_tcp_congestion(b"cubic"))
                .or_else(|_| options.set_tcp_congestion(b"reno"))
                .unwrap_or_else(|error| tracing::debug!(%error, "cannot set TCP_CONGESTION"));
        }
        let mut tls = tls.map(Box::new);
        if let Some(tls) = &mut tls {
            tls.set_buffer_limit(None);
        }
        Ok(Self {
            socket,
            tls,
            metrics,
        })
    }

    /// Returns whether the peer's kernel has accepted the connection.
    pub fn is_connected(&self) -> bool {
        self.socket.peer_addr().is_ok()
    }

    /// Writes the output of `encoder` until it is empty or the socket is full.
    pub fn write_frames(&mut self, encoder: &mut FrameEncoder) -> io::Result<()> {
        loop {
            let result = match &mut self.tls {
                Some(tls) if tls.wants_write() => tls.write_tls(&mut self.socket),
                _ if encoder.pending_byte_count() == 0 => return Ok(()),
                Some(tls) => {
                    let byte_count = tls.writer().write(encoder.peek_output())?;
                    encoder.consume_output(byte_count);
                    continue;
                }
                None => (self.socket.write(encoder.peek_output()))
                    .inspect(|&byte_count| encoder.consume_output(byte_count)),
            };
            match result {
                Ok(byte_count) => {
                    self.metrics.write_count.add(1);
                    self.metrics.written_bytes.add(byte_count as u64);
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if is_not_ready(&error) => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }

    /// Reads once through `buffer` into `decoder`, and returns the bytes taken from the socket.
    ///
    /// # Errors
    ///
    /// Returns [`ErrorKind::UnexpectedEof`] if the peer has closed the connection.
    pub fn read_frames(
        &mut self,
        buffer: &mut [u8],
        decoder: &mut FrameDecoder,
    ) -> io::Result<usize> {
        let byte_count = loop {
            match self.socket.read(buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(byte_count) => break byte_count,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if is_not_ready(&error) => return Ok(0),
                Err(error) => return Err(error),
            }
        };
        self.metrics.read_count.add(1);
        self.metrics.read_bytes.add(byte_count as u64);
        match &mut self.tls {
            Some(tls) => decrypt_into(tls, &buffer[..byte_count], decoder)?,
            None => decoder.push_input(&buffer[..byte_count]),
        }
        Ok(byte_count)
    }
}

/// Feeds `ciphertext` to `tls` from memory, because it would read a socket 4 KiB at a time.
fn decrypt_into(
    tls: &mut rustls::Connection,
    mut ciphertext: &[u8],
    decoder: &mut FrameDecoder,
) -> io::Result<()> {
    while !ciphertext.is_empty() {
        if tls.read_tls(&mut ciphertext)? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let state = (tls.process_new_packets())
            .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
        let mut remaining_bytes = state.plaintext_bytes_to_read();
        while remaining_bytes > 0 {
            let chunk = tls.reader().into_first_chunk()?;
            let length = chunk.len();
            decoder.push_input(chunk);
            io::BufRead::consume(&mut tls.reader(), length);
            remaining_bytes -= length;
        }
    }
    Ok(())
}

fn is_not_ready(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::WouldBlock | ErrorKind::NotConnected
    )
}
