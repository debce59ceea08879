//! File systems that a test can fill.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::Command;

/// A tmpfs, which is unmounted when it is dropped.
pub struct SmallDisk(PathBuf);

impl SmallDisk {
    /// Mounts `size_bytes` at `path`. Without the permission to do so, it reports the test as skipped.
    pub fn mount_tmpfs(path: &Path, size_bytes: u64) -> Option<Self> {
        fs::create_dir_all(path).unwrap();
        let mut command = Command::new("mount");
        command.args(["-t", "tmpfs", "-o", &format!("size={size_bytes}"), "tmpfs"]);
        if !(command.arg(path).output()).is_ok_and(|output| output.status.success()) {
            crate::report_skipped("a tmpfs cannot be mounted");
            return None;
        }
        Some(Self(path.to_owned()))
    }

    /// Returns the mount point.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Extends the file `filler` until only `free_bytes` are left.
    pub fn fill_space(&self, free_bytes: u64) {
        let path = self.0.join("filler");
        let mut file = File::options()
            .create(true)
            .append(true)
            .open(path)
            .unwrap();
        let get_free_bytes = || rustix::fs::statvfs(&self.0).map(|it| it.f_bavail * it.f_frsize);
        while get_free_bytes().unwrap() > free_bytes {
            if let Err(error) = file.write_all(&[0; 4096]) {
                assert_eq!(error.kind(), ErrorKind::StorageFull);
            }
        }
    }

    /// Undoes [`Self::fill_space`].
    pub fn remove_filler(&self) {
        fs::remove_file(self.0.join("filler")).unwrap();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}
