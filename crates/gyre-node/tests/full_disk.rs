//! Opens a data directory on a full file system.
//!
//! This is not a unit test, because its child processes would briefly inherit other tests' directory locks.

use gyre_node::{DataDirectory, NodeConfig};
use gyre_protocol::{ClusterConfig, NodeDescriptor, NodeId};
use gyre_testing::SmallDisk;
use gyre_transport::CertificateAuthority;

#[test]
fn full_disk_postpones_staged_credentials() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let Some(disk) = SmallDisk::mount_tmpfs(path, 1 << 20) else {
        return;
    };
    let node = NodeDescriptor {
        id: NodeId(0),
        peer_address: "127.0.0.1:8400".to_owned(),
        http_address: "127.0.0.1:7400".to_owned(),
        is_spare: false,
        zone: None,
    };
    let cluster = ClusterConfig::generate(vec![node.clone()], 2, Vec::new());
    let config = NodeConfig {
        node,
        cluster,
        join_view: None,
    };
    let authority = CertificateAuthority::generate().unwrap();
    let [old, new] = [(); 2].map(|()| authority.issue_credentials(&[]).unwrap());
    DataDirectory::create(path, &config, "", Some(&old)).unwrap();
    DataDirectory::stage_credentials(path, &new).unwrap();
    let assert_opens = |is_postponed: bool| {
        let directory = DataDirectory::open(path).unwrap();
        assert_eq!(
            directory.credentials().unwrap().certificate,
            new.certificate
        );
        assert_eq!(path.join("tls/next.json").exists(), is_postponed);
    };

    disk.fill_space(0);
    assert_opens(true);
    disk.remove_filler();
    assert_opens(false);
}
