//! Replacing a file atomically, with its permissions and without leaving a partial copy.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, OFlags, XattrFlags};
use rustix::io::Errno;

const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;
const GROUP_MODE_BITS: u32 = 0o070;

/// The next content of a path. It has no name until [`Self::persist`], so no signal can leave it behind.
pub(crate) struct Replacement {
    pub file: File,
    path: PathBuf,
    directory: PathBuf,
}

impl Replacement {
    /// Starts to replace or create the file at `path`, or the target of a link there.
    pub fn new(path: &Path) -> io::Result<Self> {
        let path = resolve_links(path)?;
        let directory = path.parent().ok_or(ErrorKind::IsADirectory)?.to_owned();
        let mut options = File::options();
        let flags = OFlags::TMPFILE.bits().cast_signed();
        let file = (options
            .read(true)
            .write(true)
            .custom_flags(flags)
            .open(&directory))
        // Some file systems, such as NFS, lack `O_TMPFILE`.
        .or_else(|_| tempfile::tempfile_in(&directory))?;
        Ok(Self {
            file,
            path,
            directory,
        })
    }

    /// Makes the content that of the file `name` in the same directory.
    pub fn with_file_name(mut self, name: &str) -> Self {
        self.path.set_file_name(name);
        self
    }

    /// Gives the content its name, so that a power loss cannot leave a part of it there.
    pub fn persist(self) -> io::Result<()> {
        copy_permissions(&self.path, &self.file)?;
        self.file.sync_all()?;
        // A link cannot replace a file, so the content has a temporary name for a moment.
        let builder = tempfile::Builder::new();
        let descriptor_path = format!("/proc/self/fd/{}", self.file.as_raw_fd());
        let link = |path: &Path| {
            Ok(rustix::fs::linkat(
                CWD,
                &descriptor_path,
                CWD,
                path,
                AtFlags::SYMLINK_FOLLOW,
            )?)
        };
        let named_file = (builder.make_in(&self.directory, link))
            .or_else(|_| builder.make_in(&self.directory, |path| self.copy_to(path)))?;
        named_file
            .persist(&self.path)
            .map_err(|error| error.error)?;
        File::open(&self.directory)?.sync_all()
    }

    /// Writes the content to a new file at `temporary_path`, where it cannot be linked.
    fn copy_to(&self, temporary_path: &Path) -> io::Result<()> {
        let mode = if self.path.exists() { 0o600 } else { 0o666 };
        let mut copy = File::options()
            .write(true)
            .create_new(true)
            .mode(mode)
            .open(temporary_path)?;
        let mut write_copy = || {
            copy_permissions(&self.path, &copy)?;
            (&self.file).rewind()?;
            io::copy(&mut &self.file, &mut copy)?;
            copy.sync_all()
        };
        write_copy().inspect_err(|_| _ = fs::remove_file(temporary_path))
    }
}

/// Gives `file` the owner, group, mode and access control list of the file at `path`, if there is one.
/// If the group cannot be kept, another one does not get its permissions.
fn copy_permissions(path: &Path, file: &File) -> io::Result<()> {
    let metadata = match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        metadata => metadata?,
    };
    let mut acl = vec![0; MAX_ATTRIBUTE_BYTES];
    match rustix::fs::getxattr(path, ACL_ATTRIBUTE, &mut acl[..]) {
        Ok(length) => {
            rustix::fs::fsetxattr(file, ACL_ATTRIBUTE, &acl[..length], XattrFlags::empty())?
        }
        // The new file may have inherited a list from its directory.
        Err(Errno::NODATA | Errno::NOTSUP) => _ = rustix::fs::fremovexattr(file, ACL_ATTRIBUTE),
        Err(error) => return Err(error.into()),
    }
    let mut mode = metadata.mode() & 0o777;
    // Only root can give a file away.
    _ = fchown(file, Some(metadata.uid()), None);
    if file.metadata()?.gid() != metadata.gid() && fchown(file, None, Some(metadata.gid())).is_err()
    {
        mode &= !GROUP_MODE_BITS;
    }
    if file.metadata()?.mode() & 0o777 != mode {
        file.set_permissions(Permissions::from_mode(mode))?;
    }
    Ok(())
}

/// Returns the absolute path that opening `path` would write, even if no such file exists.
fn resolve_links(path: &Path) -> io::Result<PathBuf> {
    match path.canonicalize() {
        Err(error) if error.kind() == ErrorKind::NotFound => match path.read_link() {
            Ok(target) => resolve_links(&path.with_file_name(target)),
            Err(_) => std::path::absolute(path),
        },
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn link_stays_and_its_target_is_written() {
        let directory = tempfile::tempdir().unwrap();
        let link = directory.path().join("link");
        std::os::unix::fs::symlink("target", &link).unwrap();
        Replacement::new(&link).unwrap().persist().unwrap();
        assert!(link.is_symlink() && directory.path().join("target").is_file());
    }

    #[test]
    fn content_has_no_name_until_it_replaces_a_file_and_keeps_its_mode() {
        for (mode, can_link) in [(0o600, true), (0o664, true), (0o640, false)] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("export");
            let count_entries = || fs::read_dir(directory.path()).unwrap().count();
            fs::write(&path, "former").unwrap();
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            let mut replacement = Replacement::new(&path).unwrap();
            if !can_link {
                replacement.file = tempfile::NamedTempFile::new().unwrap().into_file();
            }
            replacement.file.write_all(b"next").unwrap();
            assert_eq!(
                (count_entries(), fs::read(&path).unwrap()),
                (1, b"former".into())
            );
            replacement.persist().unwrap();
            assert_eq!(
                (count_entries(), fs::read(&path).unwrap()),
                (1, b"next".into())
            );
            assert_eq!(fs::metadata(&path).unwrap().mode() & 0o777, mode);
        }
    }
}
