//! The command line of an application.
//!
//! This crate has the commands that create, run and change a cluster. Those that only use a cluster
//! as a client are in `gyre-tools`.

use std::process::ExitCode;

use crate::Application;
use crate::extension_replay::create_extension_factory;
use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use gyre_dataflow::{SpawnOrigin, SpawnScope};
use gyre_model::EventFormat;
use gyre_tools::{JobCommand, SocialCommand, print_outcome};

use crate::{
    backup, certificate, deploy, init, logging, membership, node, process, prune, settings, up,
};

/// The options of `up` and `init` that load the social job's graph.
const SOCIAL_OPTIONS: [&str; 10] = [
    "edges",
    "seeds",
    "demo",
    "await_load",
    "source_column",
    "target_column",
    "seed_column",
    "undirected",
    "quoted_newlines",
    "accept_round_ids",
];

const JOB_EXAMPLES: &str = "Examples:
  gyre up                         Start three nodes on this machine
  gyre send events.jsonl --wait   Send events, and wait until the results include them
  gyre query                      List the results
  gyre status                     Show the nodes and what completion waits for";

const JOB_UP_EXAMPLES: &str = "Examples:
  gyre up
  gyre up --nodes 5 --data-dir five --port 9000 --job job.toml

The cluster runs until Ctrl-C or SIGTERM. The same command restarts it.";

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
struct CommandLine<Tool: Subcommand> {
    #[command(subcommand)]
    command: Command<Tool>,
}

#[derive(Subcommand)]
enum Command<Tool: Subcommand> {
    Up(up::UpCommand),
    Init(init::InitCommand),
    Node(node::NodeCommand),
    Activate(gyre_tools::ActivateCommand),
    Deploy(deploy::DeployCommand),
    Drain(membership::DrainCommand),
    Remove(membership::RemoveCommand),
    Prune(prune::PruneCommand),
    Backup(backup::BackupCommand),
    Restore(backup::RestoreCommand),
    Settings(settings::SettingsCommand),
    Token(settings::TokenCommand),
    Certificate(certificate::CertificateCommand),
    #[command(flatten)]
    Tool(Tool),
    /// Print a shell completion script
    #[command(after_help = "Example:\n  gyre completions bash > /etc/bash_completion.d/gyre")]
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

/// Runs the command in the process's arguments for `application`, and prints its error, if any.
///
/// The commands include `up`, `init`, `node`, `send`, `query`, `watch` and `status`; `--help` lists
/// them all. Return the result from `main`.
pub fn run(application: Application) -> ExitCode {
    process::prepare_process();
    crate::shared_libraries::record_opened_libraries();
    let result = match application.event_format() {
        EventFormat::Social => run_command(&application, |tool: SocialCommand| {
            tool.run(create_extension_factory(&application))
        }),
        EventFormat::Json(events) => run_command(&application, |tool: JobCommand| tool.run(events)),
    };
    let exit_code = match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            logging::print_line(format!("error: {error:#}"));
            ExitCode::FAILURE
        }
    };
    logging::flush_records();
    exit_code
}

fn run_command<Tool: Subcommand, F: Future<Output = Result<()>>>(
    application: &Application,
    run_tool: impl FnOnce(Tool) -> F,
) -> Result<()> {
    let program = process::get_program_name();
    let mut definition = define_command_line::<Tool>(application, &program);
    let command_line = CommandLine::<Tool>::from_arg_matches(&definition.get_matches_mut())?;
    match command_line.command {
        Command::Up(command) => process::run_async(None, command.run(application)),
        Command::Init(command) => command.run(application, None),
        Command::Node(command) => {
            // The scope lasts through the exit handlers, which would else take the exit for the job's.
            std::mem::forget(SpawnScope::enter(SpawnOrigin::Runtime));
            process::run_async(Some(node::MAX_SERVER_THREADS), command.run(application))
        }
        Command::Activate(command) => process::run_async(Some(1), command.run()),
        Command::Deploy(command) => process::run_async(Some(1), command.run(application)),
        Command::Drain(command) => process::run_async(Some(1), command.run()),
        Command::Remove(command) => process::run_async(Some(1), command.run()),
        Command::Prune(command) => process::run_async(Some(1), command.run()),
        Command::Backup(command) => process::run_async(None, command.run()),
        Command::Restore(command) => process::run_async(None, command.run(application)),
        Command::Settings(command) => process::run_async(Some(1), command.run()),
        Command::Token(command) => process::run_async(Some(1), command.run()),
        Command::Certificate(command) => process::run_async(Some(1), command.run()),
        Command::Tool(command) => process::run_async(None, run_tool(command)),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut definition, program, &mut script);
            Ok(print_outcome(String::from_utf8(script)?.trim_end())?)
        }
    }
}

/// Returns the commands of `application`, with help texts for a binary that is called `program`.
fn define_command_line<Tool: Subcommand>(
    application: &Application,
    program: &str,
) -> clap::Command {
    let mut definition = CommandLine::<Tool>::command().name(program.to_owned());
    if !application.is_built_in() {
        let name = application.name();
        definition = definition.about(format!("Runs the job {name} on a Gyre cluster"));
    }
    if let EventFormat::Json(_) = application.event_format() {
        let hide_social_options = |command: clap::Command| {
            command.mut_args(|option| {
                let is_social = SOCIAL_OPTIONS.contains(&option.get_id().as_str());
                if is_social { option.hide(true) } else { option }
            })
        };
        definition = (definition.after_help(JOB_EXAMPLES))
            .mut_subcommand("up", |up| {
                hide_social_options(up).after_help(JOB_UP_EXAMPLES)
            })
            .mut_subcommand("init", hide_social_options);
    }
    rename_in_examples(definition, program)
}

fn rename_in_examples(mut command: clap::Command, program: &str) -> clap::Command {
    if let Some(examples) = command.get_after_help() {
        let examples = examples
            .to_string()
            .replace(" gyre ", &format!(" {program} "));
        command = command.after_help(examples);
    }
    command.mut_subcommands(|subcommand| rename_in_examples(subcommand, program))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_is_consistent_and_has_an_example_with_the_program_name() {
        let application = Application::new::<u64>("numbers", |_, _| {});
        for definition in [
            define_command_line::<SocialCommand>(&Application::social(), "example"),
            define_command_line::<JobCommand>(&application, "example"),
        ] {
            definition.clone().debug_assert();
            for command in definition.get_subcommands() {
                let (name, help) = (command.get_name(), command.clone().render_long_help());
                let examples = help.to_string().split("Example").nth(1).map(str::to_owned);
                assert!(
                    examples.is_some_and(|text| text.contains(&format!(" example {name}"))),
                    "command {name} has no example"
                );
            }
        }
    }
}
