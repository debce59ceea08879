//! Clusters with a configuration that `gyre init` does not produce.

use gyre_node::config_file::encode_json;
use serde_json::Value;

use super::*;

/// Runs `gyre init` with `options`, applies `edit_config` to the bundle, and starts the nodes.
pub fn spawn_with_edited_bundle(
    node_count: usize,
    options: &str,
    edit_config: impl FnOnce(&mut Value),
) -> Deployment {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let hosts = String::from_iter((0..node_count).map(|index| ports.get_address(index) + "\n"));
    std::fs::write(directory.path().join("hosts"), hosts).unwrap();
    let arguments = format!("init --hosts hosts --workers-per-node 1 -o bundle {options}");
    run_gyre(directory.path(), &arguments).unwrap();
    let path = directory.path().join("bundle/cluster.json");
    let mut config: Value = read_json(&path);
    edit_config(&mut config);
    let fields = config.as_object_mut().unwrap();
    fields.retain(|name, _| name != "checksum" && name != "format_version");
    std::fs::write(path, encode_json(&config)).unwrap();
    Deployment::spawn_in(directory, ports, node_count, "")
}
