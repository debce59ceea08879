//! `gyre status`.

use std::time::Duration;

use anyhow::Result;
use gyre_model::api::{Status, WorkerGroupStatus};
use indicatif::{HumanBytes, HumanDuration};

use crate::connection::ConnectionArgs;
use crate::output::{escape_text, format_optional, format_table, print_report};

/// The arguments of `gyre status`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre status
  gyre status --url 10.0.0.5:7400 --ca ca.pem --json")]
pub struct StatusArgs {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

impl StatusArgs {
    pub(super) async fn run(self) -> Result<()> {
        let status = self.connection.connect()?.get_status().await?;
        Ok(print_report(self.json, &status, format_status(&status))?)
    }
}

fn format_ids(ids: &[u32]) -> String {
    Vec::from_iter(ids.iter().map(u32::to_string)).join(",")
}

fn format_group(status: &Status, group: &WorkerGroupStatus) -> [String; 4] {
    let workers = group.first_worker..group.first_worker + group.worker_count;
    let nodes = (status.nodes.iter()).filter(|node| {
        (node.workers.iter().chain(&node.worker_copies)).any(|it| workers.contains(it))
    });
    [
        escape_text(&group.name),
        match group.worker_count {
            1 => workers.start.to_string(),
            _ => format!("{}-{}", workers.start, workers.end - 1),
        },
        group.copy_count.to_string(),
        format_ids(&Vec::from_iter(nodes.map(|node| node.id))),
    ]
}

/// Describes the disk that fills up first or, if none is filling up, the one with the least space.
fn format_disk_forecast(status: &Status) -> Option<String> {
    let nodes =
        (status.nodes.iter()).filter(|node| !["down", "removed"].contains(&node.state.as_str()));
    let disks = nodes.filter_map(|node| {
        Some((
            node.disk_remaining_seconds,
            node.disk_usable_bytes?,
            node.id,
        ))
    });
    let (seconds, bytes, node) =
        disks.min_by_key(|&(seconds, bytes, _)| (bytes > 0, seconds.unwrap_or(u64::MAX), bytes))?;
    let forecast = match seconds.map(Duration::from_secs) {
        _ if bytes == 0 => "and refuses input".to_owned(),
        Some(duration) => format!("for about {} at the recent rate", HumanDuration(duration)),
        None => "and no disk has been seen to fill up".to_owned(),
    };
    Some(format!(
        "\ndisk: node {node} has {} left, {forecast}",
        HumanBytes(bytes)
    ))
}

fn format_status(status: &Status) -> String {
    let mut sections = vec![format!(
        "open epoch {}, complete epoch {}, checkpoint epoch {}, oldest epoch {}\nredundancy {}",
        status.open_epoch,
        format_optional(status.complete_epoch),
        format_optional(status.checkpoint_epoch),
        status.oldest_epoch,
        format!("{:?}", status.redundancy).to_lowercase(),
    )];
    sections[0].extend(
        (status.redundancy_issues.iter()).map(|issue| format!("\n  {}", escape_text(issue))),
    );
    sections.extend(status.deployment.iter().map(ToString::to_string));
    sections[0].extend(format_disk_forecast(status));
    sections.extend(
        (status.capacity_issues.iter().chain(&status.recommendations))
            .map(|text| escape_text(text)),
    );
    if let Some(reason) = &status.snapshot_failure {
        let reason = escape_text(reason);
        sections.push(format!(
            "The disks keep the pruned input, because its snapshot has failed: {reason}"
        ));
    }
    if let Some(reason) = &status.erasure_issue {
        let reason = escape_text(reason);
        sections.push(format!(
            "The erasure of deleted accounts is overdue: {reason}"
        ));
    }
    if !status.has_quorum {
        sections.push(format!(
            "Node {} cannot reach a quorum; this status may be stale.",
            status.node
        ));
    }
    sections.extend(status.nodes.iter().filter_map(|node| {
        let crash = escape_text(node.last_job_crash.as_ref()?);
        Some(format!("Node {} has restarted: {crash}.", node.id))
    }));
    let nodes = status.nodes.iter().map(|node| {
        [
            node.id.to_string(),
            escape_text(&node.http_address),
            escape_text(&node.state),
            escape_text(&node.role),
            format_optional(node.pid),
            format_optional(node.version.as_ref())
                + &(node.job_build.as_ref())
                    .map_or_else(String::new, |it| format!("+{}", escape_text(it))),
            format_ids(&node.workers),
            format_ids(&node.worker_copies),
            node.zone.as_deref().map_or_else(String::new, escape_text),
        ]
    });
    let has_zones = status.nodes.iter().any(|node| node.zone.is_some());
    sections.push(format_table(
        [
            "NODE",
            "ADDRESS",
            "STATE",
            "ROLE",
            "PID",
            "VERSION",
            "WORKERS",
            "COPIES",
            if has_zones { "ZONE" } else { "" },
        ],
        nodes,
    ));
    if status.worker_groups.len() > 1 || status.worker_groups.iter().any(|it| it.copy_count > 1) {
        let groups = status
            .worker_groups
            .iter()
            .map(|group| format_group(status, group));
        sections.push(format_table(
            ["GROUP", "WORKERS", "COPIES", "NODES"],
            groups,
        ));
    }
    if !status.blocked_on.is_empty() {
        let causes = status.blocked_on.iter().map(|cause| {
            [
                cause.node.to_string(),
                format_optional(cause.worker),
                format_optional(cause.operator.as_ref()),
                cause.epoch.to_string(),
                format_optional(cause.iteration),
                format!("{} ms", cause.duration_ms),
                escape_text(&match &cause.explanation {
                    Some(explanation) => format!("{}: {explanation}", cause.reason),
                    None => cause.reason.clone(),
                }),
            ]
        });
        let header = [
            "BLOCKED ON NODE",
            "WORKER",
            "OPERATOR",
            "EPOCH",
            "ITERATION",
            "FOR",
            "REASON",
        ];
        sections.push(format_table(header, causes));
    }
    sections.join("\n\n")
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn text_has_every_warning_and_zone() {
        let status = json!({
            "node": 0, "has_quorum": true, "open_epoch": 1, "oldest_epoch": 0, "redundancy": "degraded",
            "are_logs_replicated": false, "worker_count": 1, "worker_groups": [], "partition_count": 1,
            "redundancy_issues": ["text-0", "text-1"], "capacity_issues": ["text-2"],
            "recommendations": ["text-3"], "snapshot_failure": "text-4", "erasure_issue": "text-5",
            "blocked_on": [],
            "nodes": [{
                "id": 0, "http_address": "a:1", "zone": "text-6", "state": "up", "role": "mixed",
                "workers": [], "worker_copies": [], "partitions": [], "led_partitions": [],
                "is_metadata_replica": true, "restored_bytes": 0,
            }],
        });
        let text = format_status(&serde_json::from_value(status).unwrap());
        assert!(
            (0..7).all(|index| text.contains(&format!("text-{index}"))),
            "{text}"
        );
    }
}
