//! Opens a data directory on a full file system.
//!
//! This is not a unit test, because its child processes would briefly inherit other tests' directory locks.

use std::fs;
use std::process::Command;

use gyre_cluster::{DataDirectory, NodeConfig};
use gyre_service::{ClusterConfig, NodeDescriptor, NodeId};
use gyre_transport::CertificateAuthority;

/// A tmpfs of 1 MiB, which is unmounted when it is dropped.
struct SmallDisk(tempfile::TempDir);

impl SmallDisk {
    fn mount_tmpfs() -> Option<Self> {
        let (directory, mut command) = (tempfile::tempdir().unwrap(), Command::new("mount"));
        command.args(["-t", "tmpfs", "-o", "size=1m", "tmpfs"]);
        let output = command.arg(directory.path()).output().ok()?;
        output.status.success().then(|| Self(directory))
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        _ = Command::new("umount").arg(self.0.path()).status();
    }
}

#[test]
fn full_disk_postpones_owner_files_and_staged_credentials() {
    let Some(disk) = SmallDisk::mount_tmpfs() else {
        return gyre_testing::report_skipped("a tmpfs cannot be mounted");
    };
    let path = disk.0.path();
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
        assert_eq!(path.join("log/owner").exists(), !is_postponed);
    };

    fs::write(path.join("filler"), vec![0; 2 << 20]).unwrap_err();
    assert_opens(true);
    fs::remove_file(path.join("filler")).unwrap();
    assert_opens(false);
}
