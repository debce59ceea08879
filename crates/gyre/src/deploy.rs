//! `gyre deploy`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io::{IsTerminal, stdin};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use gyre_client::{Client, Method};
use gyre_dataflow::WorkerLayout;
use gyre_http::{convert_regions, describe_regions, list_job_values};
use gyre_job::Application;
use gyre_model::JobSettings;
use gyre_model::api::{
    DeploymentLayout, DeploymentPhase, Deployments, ErrorCode, NewDeployment, Status,
};
use gyre_tools::{ConnectionArgs, print_diagnostic, print_outcome, read_job_settings};
use serde_json::Value;

use crate::group_options::GroupOptions;
use crate::job_build::JobBuild;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The time between two lines of progress within one phase.
const PRINT_INTERVAL: Duration = Duration::from_secs(5);

const MAX_SHOWN_VALUE_BYTES: usize = 100;

/// Change the workers, the job's settings or the job's binary of a running cluster
#[derive(clap::Args)]
#[command(
    mut_arg("groups", |it| it.help(
        "Give a region of the job its own workers, as GROUPSxWIDTH (rank=2x8), or set the grid of the base group (base=4x4x4)"
    )),
    mut_arg("copies", |it| it.help("The running copies of each worker")),
    after_help = "Examples:
  gyre deploy --workers-per-node 2
  gyre deploy --group rank=4x10 --copies 2
  gyre deploy --job job.toml
  gyre deploy --upgrade           After starting some nodes of this binary with --upgrade

What no option names stays as it is. The new workers catch up beside the running ones, on the least
busy nodes, and take over at an epoch. A differing result or a lack of memory aborts the deployment,
and changes nothing. The cluster continues if the command is interrupted."
)]
pub struct DeployCommand {
    /// The workers on each node, copies included. Unless --group sets the base group, it is resized
    /// to fill all nodes that are not spares
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    workers_per_node: Option<u16>,
    #[command(flatten)]
    group_options: GroupOptions,
    /// Return a region to the base group
    #[arg(long, value_name = "NAME")]
    ungroup: Vec<String>,
    /// The job file whose settings apply from the takeover on. Omitted keys get their defaults. Earlier epochs keep their results
    #[arg(long, value_name = "FILE")]
    job: Option<PathBuf>,
    /// Make this binary's job the active one, or that of the build which `status` shows for some nodes
    #[arg(long, value_name = "BUILD")]
    upgrade: Option<Option<String>>,
    /// Do not ask before earlier epochs come to depend on the former binary
    #[arg(long, requires = "upgrade")]
    yes: bool,
    /// Declare that the new job needs no event that the snapshot has dropped, and neither the epochs
    /// nor the order of those that it has kept. A new binary then need not replay the retained log.
    #[arg(long, conflicts_with = "cancel")]
    accept_snapshot: bool,
    /// Abort the deployment that is in progress
    #[arg(long, conflicts_with_all = ["workers_per_node", "groups", "copies", "ungroup", "job", "upgrade"])]
    cancel: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

impl DeployCommand {
    pub async fn run(self, application: &Application) -> Result<()> {
        let job = (self
            .job
            .as_deref()
            .map(|path| read_job_settings(Some(path))))
        .transpose()?;
        let client = self.connection.connect_to_cluster().await?;
        let deployments: Deployments = client.request(Method::GET, "/v1/deployments").await?;
        let last_number = deployments.latest.as_ref().map(|it| it.number);
        if self.cancel {
            // Even a refused request ends the fence of a deployment request that is still in transit.
            let number = last_number.unwrap_or(1);
            let result = client
                .with_command_fences()
                .request::<Deployments>(Method::DELETE, &format!("/v1/deployments/{number}"))
                .await;
            let is_refused =
                (result.as_ref()).is_err_and(|it| it.code() == Some(ErrorCode::InvalidRequest));
            ensure!(
                last_number.is_some() || !is_refused,
                "no deployment is in progress"
            );
            result?;
            return Ok(print_outcome(format_args!(
                "deployment {number} is canceled"
            ))?);
        }
        if let Some(number) = last_number.filter(|_| !self.has_change_options()) {
            return wait_for_takeover(&client, number).await;
        }
        let layout = self.change_layout(&deployments.layout, deployments.compute_node_count)?;
        let job_build = match self.upgrade {
            Some(None) => Some(JobBuild::identify(application)?.name().to_owned()),
            build => build.flatten(),
        };
        let job_build = job_build.filter(|it| !deployments.job_builds.contains(it));
        if let Some(job) = &job {
            let current_job = client.get_job_settings().await?;
            report_cluster_settings(job, &current_job);
            describe_job_changes(job, &current_job)?
                .iter()
                .for_each(print_diagnostic);
        } else if layout == deployments.layout && job_build.is_none() {
            if let Some(progress) =
                (deployments.latest).filter(|it| it.first_epoch.is_none() && it.reason.is_none())
            {
                bail!(
                    "deployment {} is in progress and will replace this layout and job; \
                     `gyre deploy --cancel` aborts it",
                    progress.number
                );
            }
            return Ok(print_outcome(
                "The cluster already has this layout and job.",
            )?);
        }
        let deployment = NewDeployment {
            layout,
            job,
            job_build,
            is_confirmed: self.yes,
            is_snapshot_sufficient: self.accept_snapshot,
        };
        run_deployment(&client, last_number.unwrap_or(0) + 1, deployment).await
    }

    /// Returns whether any option describes the layout or the job.
    fn has_change_options(&self) -> bool {
        self.workers_per_node.is_some()
            || !self.group_options.groups.is_empty()
            || self.group_options.copies.is_some()
            || !self.ungroup.is_empty()
            || self.job.is_some()
            || self.upgrade.is_some()
    }

    /// Applies the options to the `current` layout, in a cluster with `compute_node_count` nodes.
    fn change_layout(
        &self,
        current: &DeploymentLayout,
        compute_node_count: usize,
    ) -> Result<DeploymentLayout> {
        let mut regions = current.regions.clone();
        for name in &self.ungroup {
            ensure!(
                name != WorkerLayout::BASE_NAME
                    && current.regions.iter().any(|it| it.name == *name),
                "--ungroup {name}: no such region has workers of its own"
            );
            regions.retain(|it| it.name != *name);
        }
        let copy_count = (self.group_options.copies).map_or(current.copy_count, usize::from);
        let workers_per_node = self.workers_per_node.map(usize::from);
        let worker_count = workers_per_node.map(|count| count * compute_node_count / copy_count);
        let layout = (self.group_options).change_layout(
            convert_regions(&regions)?,
            worker_count,
            workers_per_node.unwrap_or(1),
        )?;

        let instance_count = layout.worker_count() * copy_count;
        let current_count = convert_regions(&current.regions)?.worker_count() * current.copy_count;
        let node_count = match workers_per_node {
            Some(count) => instance_count.div_ceil(count),
            None => (instance_count.div_ceil(current_count.div_ceil(current.node_count)))
                .max(current.node_count),
        };
        Ok(DeploymentLayout {
            regions: describe_regions(&layout),
            copy_count,
            node_count: node_count.clamp(copy_count, instance_count),
        })
    }
}

/// Starts `deployment` under `number`, after asking for a confirmation if it needs one, and waits for
/// its takeover.
pub async fn run_deployment(
    client: &Client,
    number: u64,
    mut deployment: NewDeployment,
) -> Result<()> {
    let path = format!("/v1/deployments/{number}");
    loop {
        let body = serde_json::to_value(&deployment)?;
        match client
            .with_command_fences()
            .request_with_body::<Deployments>(Method::PUT, &path, &body)
            .await
        {
            Ok(_) => return wait_for_takeover(client, number).await,
            Err(error)
                if error.code() == Some(ErrorCode::ConfirmationRequired)
                    && !deployment.is_confirmed =>
            {
                let is_confirmed =
                    tokio::task::spawn_blocking(move || ask_for_confirmation(&error));
                deployment.is_confirmed = is_confirmed.await?.map(|()| true)?;
            }
            Err(error) if error.code() == Some(ErrorCode::PayloadTooLarge) => bail!(
                "the job's settings exceed the 1 MiB of a deployment, so nothing was deployed; send \
                 large parameters as events"
            ),
            Err(error) => return Err(error.into()),
        }
    }
}

fn ask_for_confirmation(consequence: &impl Display) -> Result<()> {
    ensure!(
        stdin().is_terminal(),
        "{consequence}. Pass --yes to accept that"
    );
    print_diagnostic(format_args!("{consequence}. Continue? [y/N]"));
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    ensure!(
        ["y", "yes"].contains(&&*answer.trim().to_lowercase()),
        "nothing was deployed"
    );
    Ok(())
}

/// Names the keys of the `given` job file that a deployment leaves at their `current` values.
fn report_cluster_settings(given: &JobSettings, current: &JobSettings) {
    let current_values = list_job_values(current);
    for (key, _) in list_job_values(given)
        .iter()
        .filter(|&(key, value)| current_values[key] != *value)
    {
        print_diagnostic(format_args!(
            "{key} is a cluster setting and stays {:?}; `gyre settings` changes it.",
            current_values[key]
        ));
    }
}

/// Returns a line for each key that a deployment of `given` changes. A user may have omitted it unawares.
fn describe_job_changes(given: &JobSettings, current: &JobSettings) -> Result<Vec<String>> {
    let list_values = |job: &JobSettings| -> Result<BTreeMap<String, Value>> {
        let tables: BTreeMap<String, BTreeMap<String, Value>> =
            serde_json::from_value(serde_json::to_value(job)?)?;
        let entries = tables.into_iter().flat_map(|(table, values)| {
            (values.into_iter()).map(move |(key, value)| (format!("{table}.{key}"), value))
        });
        Ok(entries.filter(|(_, value)| !value.is_null()).collect())
    };
    // The cluster keeps these if they are omitted.
    let mut job = given.clone().with_default_scale(current.rank.get_scale());
    (job.epochs, job.retention) = (current.epochs, current.retention);
    job.rank.scale_epoch = current.rank.scale_epoch;
    let (values, current_values) = (list_values(&job)?, list_values(current)?);
    let default_values = list_values(&JobSettings::default())?;
    let format_value = |value: Option<&Value>| match value.map(Value::to_string) {
        None => "unset".to_owned(),
        Some(text) if text.len() > MAX_SHOWN_VALUE_BYTES => {
            format!("a value of {} bytes", text.len())
        }
        Some(text) => text,
    };
    let describe_key = |key: &String| {
        let (value, current_value) = (values.get(key), current_values.get(key));
        let suffix = match value == default_values.get(key) {
            true => ", the default for a job file without that key",
            false => "",
        };
        let [from, to] = [current_value, value].map(format_value);
        (value != current_value).then(|| {
            format!(
                "{} changes from {from} to {to}{suffix}.",
                key.escape_debug()
            )
        })
    };
    let keys = BTreeSet::from_iter(values.keys().chain(current_values.keys()));
    Ok(keys.into_iter().filter_map(describe_key).collect())
}

/// Prints the progress of deployment `number` until it is active, and fails if it is aborted.
pub async fn wait_for_takeover(client: &Client, number: u64) -> Result<()> {
    let (mut printed_phase, mut printed_at) = (None, Instant::now());
    loop {
        let status: Status = client.request(Method::GET, "/v1/status").await?;
        match status.deployment.filter(|it| it.number >= number) {
            Some(it) if it.number > number => bail!("deployment {number} has ended, and {it}"),
            Some(it) if it.phase == DeploymentPhase::Aborted => bail!("{it}"),
            Some(it) if it.phase == DeploymentPhase::Active => return Ok(print_outcome(it)?),
            Some(it)
                if printed_phase != Some(it.phase) || printed_at.elapsed() >= PRINT_INTERVAL =>
            {
                (printed_phase, printed_at) = (Some(it.phase), Instant::now());
                print_diagnostic(format_args!(
                    "{it}; the open epoch is {}",
                    status.open_epoch
                ));
            }
            _ => {}
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
