//! Links `librdkafka_guard.c` into every binary that uses this crate.

fn main() {
    println!("cargo::rerun-if-changed=librdkafka_guard.c");
    // macOS has no `objcopy`.
    #[cfg(feature = "kafka")]
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|name| name == "linux") {
        build_guard_library();
    }
}

/// Builds the guard with a copy of librdkafka's calling object file, in which the call is renamed.
/// The linker then omits the original. Its `--wrap` option would not reach a dependent crate.
#[cfg(feature = "kafka")]
fn build_guard_library() {
    use std::path::PathBuf;

    let get_directory = |variable| PathBuf::from(std::env::var_os(variable).unwrap_or_default());
    let original_path = get_directory("DEP_RDKAFKA_ROOT").join("src/rdkafka_metadata.o");
    let patched_path = get_directory("OUT_DIR").join("guarded_metadata.o");
    if !original_path.exists() {
        println!("cargo::warning=librdkafka_guard.c needs the default build of librdkafka");
        return;
    }
    let mut build = cc::Build::new();
    let output = (build.get_compiler().to_command())
        .arg("-print-prog-name=objcopy")
        .output()
        .expect("cannot run the C compiler");
    let status = std::process::Command::new(String::from_utf8_lossy(&output.stdout).trim())
        .arg("--redefine-sym=rd_kafka_metadata_cache_find=gyre_find_cached_metadata")
        .args([&original_path, &patched_path])
        .status()
        .expect("cannot run objcopy; install binutils");
    assert!(status.success(), "objcopy ended with {status}");
    build
        .file("librdkafka_guard.c")
        .object(patched_path)
        .link_lib_modifier("+whole-archive")
        .compile("rdkafka_guard");
}
