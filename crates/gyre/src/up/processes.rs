//! The node processes of `gyre up`.

use std::path::Path;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::logging::{LOG_FILTER_VARIABLE, print_line};
use crate::options::RuntimeOptions;

/// How long a node may take to stop before it is killed, as a paused one must be.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a node that neither listens nor exits may delay the announcement of a working cluster.
const LISTEN_TIMEOUT: Duration = Duration::from_secs(10);
const LISTEN_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A node process that has ended.
pub struct Exit {
    /// The name of its data directory.
    pub name: String,
    pub status: ExitStatus,
}

/// Child processes that run `gyre node`. They also stop if this process is killed.
#[derive(Default)]
pub struct NodeProcesses {
    supervisors: JoinSet<Result<Exit>>,
    stop_request: watch::Sender<()>,
}

impl NodeProcesses {
    /// Starts the node in `directory`. If the directory is empty, the node joins through `urls`.
    /// Returns a channel that is closed when the process has exited.
    pub fn spawn(
        &mut self,
        directory: &Path,
        options: &RuntimeOptions,
        urls: &[String],
    ) -> Result<oneshot::Receiver<()>> {
        let mut command = Command::from(crate::process::create_self_command()?);
        command
            .arg("node")
            .arg("--data-dir")
            .arg(directory)
            .arg("--stop-with-stdin")
            .args(options.upgrade.then_some("--upgrade"));
        if !gyre_node::DataDirectory::is_initialized(directory) {
            command.args(["--join", &urls.join(",")]);
        }
        if let Some(build) = &options.accept_build {
            command.args(["--accept-build", build]);
        }
        if let Some(path) = &options.job {
            command.arg("--job").arg(path);
        }
        command.args(
            options
                .allow_origin
                .iter()
                .flat_map(|origin| ["--allow-origin", origin]),
        );
        command.args(
            options
                .overrides
                .iter()
                .flat_map(|setting| ["--set", &setting.text]),
        );
        if std::env::var_os(LOG_FILTER_VARIABLE).is_none() {
            command.env(LOG_FILTER_VARIABLE, "warn");
        }
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::piped());
        // A paused node must resume to see the end of its standard input.
        #[cfg(target_os = "linux")]
        // SAFETY: `prctl` is async-signal-safe.
        unsafe {
            command.pre_exec(|| {
                libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGCONT as libc::c_ulong);
                Ok(())
            });
        }

        let name = directory
            .file_name()
            .unwrap_or_default()
            .to_string_lossy()
            .into_owned();
        let child = command
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        let supervision = supervise_child(name, child, self.stop_request.subscribe());
        let (exit_sender, exit_receiver) = oneshot::channel();
        self.supervisors.spawn(async move {
            let _exit_sender = exit_sender;
            supervision.await
        });
        Ok(exit_receiver)
    }

    /// Returns the number of processes whose exit has not been returned yet.
    pub fn count_running(&self) -> usize {
        self.supervisors.len()
    }

    /// Waits for the next exit, forever if no process is left.
    pub async fn wait_for_exit(&mut self) -> Result<Exit> {
        match self.supervisors.join_next().await {
            Some(exit) => exit?,
            None => std::future::pending().await,
        }
    }

    /// Stops all processes and waits until they have exited.
    pub async fn stop(self) {
        drop(self.stop_request);
        self.supervisors.join_all().await;
    }
}

/// Waits until a node accepts connections at `address`, `exit` is closed, or [`LISTEN_TIMEOUT`] passes.
pub async fn wait_for_listener(address: String, exit: oneshot::Receiver<()>) {
    let connect = async {
        while TcpStream::connect(&address).await.is_err() {
            sleep(LISTEN_POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        _ = timeout(LISTEN_TIMEOUT, connect) => {}
        _ = exit => {}
    }
}

/// Copies the log of `child` to standard error, with `name` before each line, until it exits.
async fn supervise_child(
    name: String,
    mut child: Child,
    mut stop_request: watch::Receiver<()>,
) -> Result<Exit> {
    let stdin = child.stdin.take();
    let mut lines = BufReader::new(child.stderr.take().expect("stderr is piped")).split(b'\n');
    let copy_log = async {
        while let Ok(Some(line)) = lines.next_segment().await {
            print_line(format!("{name}: {}", String::from_utf8_lossy(&line)));
        }
    };
    let wait = async {
        tokio::select! {
            status = child.wait() => return status,
            _ = stop_request.changed() => drop(stdin),
        }
        if timeout(STOP_TIMEOUT, child.wait()).await.is_err() {
            print_line(format!("{name} did not stop, and is killed"));
            child.start_kill()?;
        }
        child.wait().await
    };
    let ((), status) = tokio::join!(copy_log, wait);
    Ok(Exit {
        name,
        status: status?,
    })
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    #[tokio::test]
    async fn wait_ends_when_the_node_listens_or_exits() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = socket.local_addr().unwrap().to_string();
        let (_, closed_exit) = oneshot::channel();
        let wait = wait_for_listener(address.clone(), closed_exit);
        timeout(LISTEN_TIMEOUT / 2, wait).await.unwrap();

        let (_exit_sender, exit) = oneshot::channel();
        let mut wait = std::pin::pin!(wait_for_listener(address, exit));
        assert!(timeout(LISTEN_POLL_INTERVAL * 5, &mut wait).await.is_err());
        let _listener = socket.listen(1).unwrap();
        timeout(LISTEN_TIMEOUT / 2, wait).await.unwrap();
    }
}
