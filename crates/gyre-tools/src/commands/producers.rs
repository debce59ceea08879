//! `gyre producers`.

use anyhow::Result;
use gyre_model::api::NamedProducer;

use crate::connection::ConnectionArgs;
use crate::output::{escape_text, format_optional, format_table, print_report};

/// The subcommands of `gyre producers`.
#[derive(clap::Subcommand)]
#[command(after_help = "Examples:
  gyre producers list --prefix kafka:
  gyre producers delete import-7
  gyre producers delete --prefix import-")]
pub enum ProducersCommand {
    /// Show each producer's generation, next sequence and cursor
    List {
        /// Show only the names that start with this text
        #[arg(long, value_name = "TEXT")]
        prefix: Option<String>,
        /// Print JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: ConnectionArgs,
    },
    /// Delete producers that will never send again. Their events stay saved
    #[command(group = clap::ArgGroup::new("selection").args(["name", "prefix"]).required(true))]
    Delete {
        /// The producer's name
        name: Option<String>,
        /// Delete every producer whose name starts with this text
        #[arg(long, value_name = "TEXT")]
        prefix: Option<String>,
        #[command(flatten)]
        connection: ConnectionArgs,
    },
}

impl ProducersCommand {
    pub(super) async fn run(self) -> Result<()> {
        match self {
            Self::List {
                prefix,
                json,
                connection,
            } => {
                let prefix = prefix.unwrap_or_default();
                let producers = connection.connect()?.list_producers(&prefix).await?;
                let header = ["NAME", "GENERATION", "NEXT SEQUENCE", "CURSOR"];
                let table = format_table(header, producers.iter().map(format_row));
                print_report(json, &producers, table)?;
            }
            Self::Delete {
                name,
                prefix,
                connection,
            } => {
                let client = connection.connect()?;
                match name {
                    Some(name) => client.delete_producer(&name).await?,
                    None => client.delete_producers(&prefix.unwrap_or_default()).await?,
                }
            }
        }
        Ok(())
    }
}

fn format_row(NamedProducer { name, position }: &NamedProducer) -> [String; 4] {
    [
        escape_text(name),
        position.generation.to_string(),
        position.next_sequence.to_string(),
        format_optional(position.cursor.as_ref()),
    ]
}
