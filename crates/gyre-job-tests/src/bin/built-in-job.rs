//! The built-in job, like the `gyre` binary.

fn main() -> std::process::ExitCode {
    gyre::run(gyre::Application::social())
}
