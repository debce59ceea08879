//! Gyre's command line with the job of [`gyre_examples::define_k_core`].

fn main() -> std::process::ExitCode {
    gyre::run(gyre_examples::define_k_core())
}
