//! Gyre's command line with the job of [`gyre_examples::define_bot_ring`].

fn main() -> std::process::ExitCode {
    gyre::run(gyre_examples::define_bot_ring())
}
