//! The `gyre` command line.
//!
//! This crate has the commands that create, run and change a cluster. Those that only use a cluster
//! as a client are in `gyre-tools`.

mod bundle;
mod files;
mod hosts;
mod init;
mod membership;
mod node;
mod process;
mod prune;
mod tuning;
mod up;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

#[derive(Parser)]
#[command(
    name = "gyre",
    version,
    about = "Keeps communities, rank and trending topics of a changing graph exact, on a cluster",
    after_help = "Examples:
  gyre up --demo                  Start three nodes with a synthetic graph and live load
  gyre watch                      Follow the epochs and their iterations
  gyre send events.jsonl          Send events
  gyre status                     Show the nodes and what completion waits for"
)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Up(up::UpCommand),
    Init(init::InitCommand),
    Node(node::NodeCommand),
    Drain(membership::DrainCommand),
    Remove(membership::RemoveCommand),
    Prune(prune::PruneCommand),
    #[command(flatten)]
    Tool(gyre_tools::Command),
    /// Print a shell completion script
    #[command(after_help = "Example:\n  gyre completions bash > /etc/bash_completion.d/gyre")]
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

impl Command {
    fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Up(command) => process::run_async(None, command.run()),
            Self::Init(command) => command.run(),
            Self::Node(command) => {
                process::run_async(Some(node::MAX_SERVER_THREADS), command.run())
            }
            Self::Drain(command) => process::run_async(Some(1), command.run()),
            Self::Remove(command) => process::run_async(Some(1), command.run()),
            Self::Prune(command) => process::run_async(Some(1), command.run()),
            Self::Tool(command) => process::run_async(None, command.run()),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut CommandLine::command(), "gyre", &mut script);
                Ok(std::io::Write::write_all(&mut std::io::stdout(), &script)?)
            }
        }
    }
}

/// Runs the command in the process's arguments, and prints its error, if any.
pub fn run_command_line() -> ExitCode {
    let command = CommandLine::parse().command;
    process::raise_open_file_limit();
    match command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_is_consistent_and_has_an_example() {
        CommandLine::command().debug_assert();
        for command in CommandLine::command().get_subcommands() {
            let help = command.clone().render_long_help().to_string();
            assert!(
                help.contains("Example"),
                "gyre {} has no example",
                command.get_name()
            );
        }
    }
}
