//! `gyre backup` and `gyre restore`. The module `files` describes the format.

mod download;
mod files;
mod restore;

use anyhow::Result;
use gyre_job::Application;
use gyre_tools::{ConnectionArgs, print_outcome};

pub use self::files::Backup;
pub use self::restore::PendingImport;
use crate::init::InitCommand;

/// Write a consistent copy of a running cluster to a directory or S3
#[derive(clap::Args)]
#[command(after_help = "Examples:
  gyre backup /mnt/backups/monday
  gyre backup s3://my-bucket/backups/monday
  gyre backup --verify /mnt/backups/monday

The copy holds every batch that was acknowledged before the command started.")]
pub struct BackupCommand {
    /// A directory or s3://BUCKET/PREFIX that holds no backup, not even an unfinished one
    location: String,
    /// Check every file of an existing backup instead. This needs no cluster
    #[arg(long)]
    verify: bool,
    /// The most MiB per second to read from the cluster
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    max_rate: u32,
    #[command(flatten)]
    connection: ConnectionArgs,
}

impl BackupCommand {
    pub async fn run(self) -> Result<()> {
        let backup = if self.verify {
            Backup::open_and_verify(&self.location).await?
        } else {
            let client = self.connection.connect_to_cluster().await?;
            download::create_backup(&client, &self.location, u64::from(self.max_rate) << 20).await?
        };
        Ok(print_outcome(format_args!("Verified {backup}."))?)
    }
}

/// Create the configuration of a new cluster that starts from a backup
#[derive(clap::Args)]
#[command(
    mut_arg("job", |option| option.hide(true)),
    mut_arg("await_load", |option| option.hide(true)),
    after_help = "Examples:
  gyre restore s3://my-bucket/backups/monday --hosts hosts --output bundle
  gyre node --bundle bundle --data-dir /var/lib/gyre     # on each host
  gyre activate                                          # once, as a client
  gyre up --restore /mnt/backups/monday                  # or all on this machine

Each node reads its part of the backup at its first start."
)]
pub struct RestoreCommand {
    /// The directory or s3://BUCKET/PREFIX of the backup
    #[arg(conflicts_with_all = ["job", "await_load"])]
    location: String,
    #[command(flatten)]
    init: InitCommand,
}

impl RestoreCommand {
    pub async fn run(self, application: &Application) -> Result<()> {
        let backup = Backup::open_and_verify(&self.location).await?;
        print_outcome(format_args!("Verified {backup}."))?;
        self.init.run(application, Some(&backup))
    }
}
