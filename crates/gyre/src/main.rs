//! The `gyre` binary.

fn main() -> std::process::ExitCode {
    gyre::run(gyre::Application::social())
}
