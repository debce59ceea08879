//! Corrupt and foreign configuration files.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::Application;
use clap::Parser;
use gyre_protocol::NodeId;
use gyre_testing::list_files;
use tokio::runtime::Runtime;

use super::directory::{create_from_bundle, open_data_directory};
use crate::bundle::Bundle;
use crate::init::InitCommand;

#[derive(Parser)]
struct InitArguments {
    #[command(flatten)]
    command: InitCommand,
}

/// Asserts that `read` fails with an error that names the file, for each flipped bit at `path`.
fn assert_every_flip_is_detected(path: &Path, read: impl Fn() -> anyhow::Result<()>) {
    let name = path.file_name().unwrap().to_str().unwrap();
    let file = File::options().write(true).open(path).unwrap();
    for (byte, offset) in fs::read(path).unwrap().into_iter().zip(0..) {
        for bit in 0..8 {
            file.write_all_at(&[byte ^ 1 << bit], offset).unwrap();
            let result = read();
            assert!(
                result
                    .as_ref()
                    .is_err_and(|error| error.to_string().contains(name)),
                "bit {bit} at offset {offset} of {name}: {result:?}"
            );
        }
        file.write_all_at(&[byte], offset).unwrap();
    }
    read().unwrap();
}

/// Creates the bundle of a new cluster with one host at `path`.
fn create_bundle(path: &Path) {
    let hosts_path = path.with_extension("hosts");
    fs::write(&hosts_path, "127.0.0.1").unwrap();
    let arguments = [
        "init".to_owned(),
        format!("--hosts={}", hosts_path.display()),
        format!("--output={}", path.display()),
    ];
    let command = InitArguments::parse_from(arguments).command;
    command.run(&Application::social(), None).unwrap();
}

#[test]
fn server_file_of_another_cluster_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let [path, other_path] = ["own", "other"].map(|name| {
        let path = directory.path().join(name);
        let bundle_path = path.with_extension("bundle");
        create_bundle(&bundle_path);
        create_from_bundle(&path, &Bundle(&bundle_path), 0).unwrap();
        path
    });
    fs::copy(other_path.join("server.json"), path.join("server.json")).unwrap();
    let result = Runtime::new().unwrap().block_on(open_data_directory(&path));
    let error = result.err().unwrap().to_string();
    assert!(
        error.contains("server.json is invalid: it belongs to"),
        "{error}"
    );
}

#[test]
fn member_does_not_start_with_another_zone() {
    #[derive(Parser)]
    struct NodeArguments {
        #[command(flatten)]
        command: super::NodeCommand,
    }

    let directory = tempfile::tempdir().unwrap();
    let [bundle_path, node_path] = ["bundle", "node"].map(|name| directory.path().join(name));
    create_bundle(&bundle_path);
    create_from_bundle(&node_path, &Bundle(&bundle_path), 0).unwrap();
    let arguments = [
        "node".to_owned(),
        format!("--data-dir={}", node_path.display()),
        "--join=unused".to_owned(),
        "--zone=b".to_owned(),
        // The missing file would end the start before the node listens.
        format!("--admin-token-file={}", node_path.join("token").display()),
    ];
    let (command, application) = (
        NodeArguments::parse_from(arguments).command,
        Application::social(),
    );
    let result = Runtime::new()
        .unwrap()
        .block_on(command.run_node(&application));
    let error = result.unwrap_err().to_string();
    assert!(
        error.starts_with("--zone is b, but node 0 has no zone"),
        "{error}"
    );
}

#[test]
fn every_flipped_bit_of_a_bundle_or_a_data_directory_is_detected() {
    let directory = tempfile::tempdir().unwrap();
    let [bundle_path, node_path] = ["bundle", "node"].map(|name| directory.path().join(name));
    create_bundle(&bundle_path);
    let bundle = Bundle(&bundle_path);
    create_from_bundle(&node_path, &bundle, 0).unwrap();

    let node_files = list_files(&node_path);
    assert!(node_files.len() >= 6, "{node_files:?}");
    let runtime = Runtime::new().unwrap();
    for path in node_files {
        let open = || {
            // It may wait for the lock, which a child of another test inherits until its `exec`.
            runtime.block_on(open_data_directory(&node_path)).map(drop)
        };
        assert_every_flip_is_detected(&path, open);
    }
    for name in ["cluster.json", "authority.json", "nodes/0.json"] {
        assert_every_flip_is_detected(&bundle_path.join(name), || {
            bundle.read_bootstrap_config()?;
            bundle.read_authorities()?;
            bundle.read_credentials(NodeId(0)).map(drop)
        });
    }
}
