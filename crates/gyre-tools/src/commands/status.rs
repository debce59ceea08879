//! `gyre status`.

use anyhow::Result;
use gyre_model::api::Status;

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

fn format_status(status: &Status) -> String {
    let mut sections = vec![format!(
        "open epoch {}, complete epoch {}, checkpoint epoch {}, oldest epoch {}\nredundancy {}",
        status.open_epoch,
        format_optional(status.complete_epoch),
        format_optional(status.checkpoint_epoch),
        status.oldest_epoch,
        format!("{:?}", status.redundancy).to_lowercase(),
    )];
    if !status.has_quorum {
        sections.push(format!(
            "Node {} cannot reach a quorum; this status may be stale.",
            status.node
        ));
    }
    let nodes = status.nodes.iter().map(|node| {
        [
            node.id.to_string(),
            escape_text(&node.http_address),
            escape_text(&node.state),
            escape_text(&node.role),
            format_optional(node.pid),
            format_optional(node.version.as_ref()),
            node.workers
                .iter()
                .map(u32::to_string)
                .collect::<Vec<_>>()
                .join(","),
        ]
    });
    sections.push(format_table(
        [
            "NODE", "ADDRESS", "STATE", "ROLE", "PID", "VERSION", "WORKERS",
        ],
        nodes,
    ));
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
