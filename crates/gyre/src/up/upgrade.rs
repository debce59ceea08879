//! `gyre up --upgrade`, which deploys the job of this executable and takes over any running nodes.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use gyre_client::{Client, Method};
use gyre_http::ClusterDescription;
use gyre_model::api::{Deployments, NewDeployment, NodeStatus, Redundancy, Status};
use gyre_tools::{print_diagnostic, read_job_settings};
use tokio::time::sleep;

use super::STATUS_POLL_INTERVAL;
use super::directory::{ClusterDirectory, Layout};
use super::processes::NodeProcesses;
use crate::deploy::{run_deployment, wait_for_takeover};
use crate::job_build::JobBuild;
use crate::options::RuntimeOptions;

/// How long a restart waits for the replicas of the previous one to catch up.
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(60);

/// The inputs of an upgrade.
pub struct Upgrade<'a> {
    pub client: &'a Client,
    pub directory: &'a ClusterDirectory,
    pub layout: Layout,
    pub options: &'a RuntimeOptions,
    pub build: JobBuild,
    pub is_confirmed: bool,
    pub is_snapshot_sufficient: bool,
}

impl Upgrade<'_> {
    /// Upgrades a cluster whose nodes have all been started with this executable.
    pub async fn upgrade_restarted_cluster(&self) -> Result<()> {
        let is_ready = |node: &NodeStatus| self.has_build(node) || !is_live(node);
        self.wait_for_status(|status| status.nodes.iter().all(is_ready))
            .await?;
        self.deploy_build().await
    }

    /// Upgrades a cluster while it runs. It restarts enough of the nodes at `running_indexes` for the
    /// new job, deploys that, and then restarts the others. If the deployment fails, they stay.
    pub async fn upgrade_running_cluster(
        &self,
        running_indexes: &[usize],
        processes: &mut NodeProcesses,
    ) -> Result<()> {
        let description: ClusterDescription =
            self.client.request(Method::GET, "/v1/cluster").await?;
        ensure!(
            description.cluster.cluster_id
                == self
                    .directory
                    .read_cluster_config(running_indexes)?
                    .cluster_id,
            "another cluster answers on the ports of this one"
        );
        let status = self.wait_for_status(|_| true).await?;
        let mut indexes = Vec::new();
        for &index in running_indexes {
            if !self.has_build(self.find_node(&status, index)?) {
                indexes.push(index);
            }
        }
        let copy_count = self.get_deployments().await?.layout.copy_count;
        let live_count = status.nodes.iter().filter(|node| is_live(node)).count();
        let kept_count = live_count.saturating_sub(copy_count.max(live_count / 2));
        for index in indexes.split_off(kept_count.min(indexes.len())) {
            self.restart_node(index, processes).await?;
        }
        if let Err(error) = self.deploy_build().await {
            print_diagnostic(format_args!(
                "The upgrade failed: {error:#}\nThe former job continues. Keep this command running, \
                 because some nodes are now its own."
            ));
            return Ok(());
        }
        for index in indexes {
            self.restart_node(index, processes).await?;
        }
        print_diagnostic("All nodes run this binary, so the previous `up` can be stopped.");
        Ok(())
    }

    fn has_build(&self, node: &NodeStatus) -> bool {
        node.job_build == self.build.0 && node.pid.is_some()
    }

    fn find_node<'a>(&self, status: &'a Status, index: usize) -> Result<&'a NodeStatus> {
        let address = self.layout.get_address(index)?.to_string();
        (status.nodes.iter().rfind(|it| it.http_address == address))
            .with_context(|| format!("no member has the address {address}"))
    }

    async fn wait_for_status(&self, condition: impl Fn(&Status) -> bool) -> Result<Status> {
        loop {
            let status = self.client.get_status().await?;
            if status.has_quorum && condition(&status) {
                return Ok(status);
            }
            sleep(STATUS_POLL_INTERVAL).await;
        }
    }

    /// Replaces the process of node `index` by one of `processes`.
    async fn restart_node(&self, index: usize, processes: &mut NodeProcesses) -> Result<()> {
        let deadline = Instant::now() + REPLICATION_TIMEOUT;
        let get_pid = |status: &Status| self.find_node(status, index).ok()?.pid;
        let may_restart = |status: &Status| {
            get_pid(status).is_some() && (are_logs_replicated(status) || Instant::now() >= deadline)
        };
        let former_pid = get_pid(&self.wait_for_status(may_restart).await?);
        let path = self.directory.get_node_path(index);
        print_diagnostic(format_args!(
            "Restarting {} with this binary.",
            path.display()
        ));
        stop_node_process(former_pid.expect("the node has reported"), &path)?;
        processes.spawn(&path, self.options, &[])?;
        let has_returned = |status: &Status| {
            (self.find_node(status, index))
                .is_ok_and(|node| self.has_build(node) && is_live(node) && node.pid != former_pid)
        };
        tokio::select! {
            status = self.wait_for_status(has_returned) => status.map(drop),
            exit = processes.wait_for_exit() => {
                let exit = exit?;
                bail!("the upgrade has stopped: {} ended with {}", exit.name, exit.status)
            }
        }
    }

    async fn get_deployments(&self) -> Result<Deployments> {
        Ok(self.client.request(Method::GET, "/v1/deployments").await?)
    }

    /// Makes this executable's build active.
    async fn deploy_build(&self) -> Result<()> {
        let outcome = self.run_build_deployment().await;
        // A later deployment can replace this one's outcome before it is read.
        let is_active = |deployments: Deployments| {
            (deployments.job_builds.iter()).any(|build| build == self.build.name())
        };
        match outcome {
            Err(_) if self.get_deployments().await.is_ok_and(is_active) => Ok(()),
            outcome => outcome,
        }
    }

    /// Deploys this executable's job with the given job file, or else the active one. It does
    /// nothing if that build is active, and cancels only a deployment that conflicts with it.
    async fn run_build_deployment(&self) -> Result<()> {
        let mut deployments = self.get_deployments().await?;
        let last_number = deployments.latest.as_ref().map_or(0, |it| it.number);
        let includes_build = |builds: &[String]| builds.iter().any(|it| it == self.build.name());
        if let Some(pending_builds) = &deployments.pending_job_builds {
            if includes_build(pending_builds) {
                if includes_build(&deployments.job_builds) {
                    return Ok(());
                } else if self.options.job.is_none() {
                    return wait_for_takeover(self.client, last_number).await;
                }
            }
            print_diagnostic(format_args!(
                "Canceling deployment {last_number}, because --upgrade replaces it."
            ));
            // It may wait for a binary that no longer runs. The request fails if it has taken over.
            let path = format!("/v1/deployments/{last_number}");
            _ = (self
                .client
                .with_command_fences()
                .request::<Deployments>(Method::DELETE, &path))
            .await;
            deployments = self.get_deployments().await?;
        }
        if includes_build(&deployments.job_builds) {
            return Ok(());
        }
        let job_path = self.options.job.as_deref();
        let deployment = NewDeployment {
            layout: deployments.layout,
            job: (job_path.map(|path| read_job_settings(Some(path)))).transpose()?,
            job_build: Some(self.build.name().to_owned()),
            is_confirmed: self.is_confirmed,
            is_snapshot_sufficient: self.is_snapshot_sufficient,
        };
        run_deployment(self.client, last_number + 1, deployment).await
    }
}

fn is_live(node: &NodeStatus) -> bool {
    node.state != "down" && node.state != "removed"
}

/// Returns whether the restart of one node would leave every log its quorum, if it ever can.
fn are_logs_replicated(status: &Status) -> bool {
    status.redundancy == Redundancy::Insufficient || status.are_logs_replicated
}

/// Sends SIGTERM to `pid`, which the cluster has reported for the node at `path`.
fn stop_node_process(pid: u32, path: &Path) -> Result<()> {
    // A node in a container reports an id that belongs to another process here.
    if cfg!(target_os = "linux") {
        let arguments = std::fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        ensure!(
            String::from_utf8_lossy(&arguments).contains(&*name),
            "process {pid} is not the node of {}; stop that node, and run this command again",
            path.display()
        );
    }
    // SAFETY: `kill` has no preconditions, and a positive `pid` names a single process.
    let is_sent = i32::try_from(pid)
        .is_ok_and(|pid| pid > 0 && unsafe { libc::kill(pid, libc::SIGTERM) } == 0);
    ensure!(
        is_sent,
        "cannot stop process {pid}: {}",
        std::io::Error::last_os_error()
    );
    Ok(())
}
