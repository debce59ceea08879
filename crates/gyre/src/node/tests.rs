//! Corruption of the configuration files that stay local.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::Application;
use clap::Parser;
use futures::FutureExt;
use gyre_service::NodeId;
use gyre_testing::list_files;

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

#[test]
fn every_flipped_bit_of_a_bundle_or_a_data_directory_is_detected() {
    let directory = tempfile::tempdir().unwrap();
    let [hosts_path, bundle_path, node_path] =
        ["hosts", "bundle", "node"].map(|name| directory.path().join(name));
    fs::write(&hosts_path, "127.0.0.1").unwrap();
    let arguments = [
        "init".to_owned(),
        format!("--hosts={}", hosts_path.display()),
        format!("--output={}", bundle_path.display()),
    ];
    let command = InitArguments::parse_from(arguments).command;
    command.run(&Application::social(), None).unwrap();
    let bundle = Bundle(&bundle_path);
    create_from_bundle(&node_path, &bundle, 0).unwrap();

    let node_files = list_files(&node_path);
    assert!(node_files.len() >= 6, "{node_files:?}");
    for path in node_files {
        let open = || {
            open_data_directory(&node_path)
                .now_or_never()
                .unwrap()
                .map(drop)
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
