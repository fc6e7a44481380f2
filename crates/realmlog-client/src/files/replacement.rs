//! Locks and atomically replaces a local file, through symbolic links and keeping its owner.

use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use crate::{ClientError, Result};

const MAX_LINK_COUNT: usize = 40;
const ROOT_USER_ID: u32 = 0;
/// The sticky bit and write permission for others, as on `/tmp`.
const SHARED_DIRECTORY_MODE: u32 = 0o1002;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Access {
    /// Mode 0600.
    Private,
    /// Mode 0644.
    Public,
}

/// Excludes other holders of [`lock_file`] until it is dropped or the process ends.
#[must_use]
pub struct FileLock {
    _directory: File,
}

/// Waits for the exclusive right to read and then replace `path`, which need not exist.
///
/// A replacement changes the file's inode, so this locks the directory of the links' target. A
/// thread must therefore not lock two files of one directory at once.
pub fn lock_file(path: &Path) -> Result<FileLock> {
    let lock = || -> io::Result<FileLock> {
        let directory = File::open(get_directory(&resolve_target(path)?.path))?;
        directory.lock()?;
        Ok(FileLock { _directory: directory })
    };
    lock().map_err(|error| ClientError::from_file(path, error))
}

/// Fails unless a file with content can be created at `path`. Creates only its parent directories.
pub fn check_file_is_creatable(path: &Path) -> Result<()> {
    let check = || -> io::Result<()> {
        let target = resolve_target(path)?;
        if target.path.as_os_str().as_encoded_bytes().ends_with(b"/") {
            return Err(ErrorKind::IsADirectory.into());
        }
        let mut file = NamedTempFile::new_in(get_directory(&target.path))?;
        target.check_owners(file.as_file().metadata()?.uid())?;
        file.write_all(b"\n")
    };
    check().map_err(|error| ClientError::from_file(path, error))
}

/// Durably creates `directory` and its missing ancestors with the permissions in `mode`.
pub fn create_directories(directory: &Path, mode: u32) -> io::Result<()> {
    let is_missing = |path: &&Path| !path.as_os_str().is_empty() && !path.exists();
    let missing_paths = Vec::from_iter(directory.ancestors().take_while(is_missing));
    DirBuilder::new().recursive(true).mode(mode).create(directory)?;
    missing_paths.into_iter().try_for_each(|path| match File::open(get_directory(path)) {
        // A directory without read permission cannot be synced.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
        parent => parent?.sync_all(),
    })
}

pub(super) fn replace_file(path: &Path, content: &[u8], access: Access) -> io::Result<()> {
    let target = resolve_target(path)?;
    let directory = get_directory(&target.path);
    let mut file = NamedTempFile::new_in(directory)?;
    let user_id = file.as_file().metadata()?.uid();
    target.check_owners(user_id)?;
    if let Some(previous) = target.metadata.filter(|previous| previous.uid() != user_id)
        && let Err(error) = fchown(file.as_file(), Some(previous.uid()), Some(previous.gid()))
        && access == Access::Private
    {
        let message = format!("cannot keep the file's owner, user {}: {error}", previous.uid());
        return Err(io::Error::new(error.kind(), message));
    }
    if access == Access::Public {
        file.as_file().set_permissions(Permissions::from_mode(0o644))?;
    }
    file.write_all(content)?;
    file.as_file().sync_all()?;
    file.persist(&target.path)?;
    File::open(directory)?.sync_all()
}

/// The file at the end of a chain of symbolic links.
struct Target {
    path: PathBuf,
    /// `None` if the file does not exist.
    metadata: Option<Metadata>,
    link_owners: Vec<u32>,
}

impl Target {
    /// Keeps another user from redirecting a write of `user_id` to a third party's file, and from
    /// obtaining a secret by creating its file in advance.
    fn check_owners(&self, user_id: u32) -> io::Result<()> {
        let is_trusted = |owner: u32| owner == user_id || owner == ROOT_USER_ID;
        let file_owner = self.metadata.as_ref().map(Metadata::uid);
        let is_unsafe_link = |owner: &&u32| !is_trusted(**owner) && Some(**owner) != file_owner;
        let message = if let Some(owner) = self.link_owners.iter().find(is_unsafe_link) {
            format!("a symbolic link of user {owner} leads to a file that this user does not own")
        } else if let Some(owner) = file_owner.filter(|owner| !is_trusted(*owner))
            && fs::metadata(get_directory(&self.path))?.mode() & SHARED_DIRECTORY_MODE
                == SHARED_DIRECTORY_MODE
        {
            format!(
                "the file belongs to user {owner}, and any user can create files in its directory"
            )
        } else {
            return Ok(());
        };
        Err(io::Error::new(ErrorKind::PermissionDenied, message))
    }
}

/// Creates the missing parent directories of `path` and follows its symbolic links.
fn resolve_target(path: &Path) -> io::Result<Target> {
    create_directories(get_directory(path), 0o700)?;
    let (mut path, mut link_owners) = (path.to_owned(), Vec::new());
    while link_owners.len() <= MAX_LINK_COUNT {
        let metadata = match fs::symlink_metadata(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            result => Some(result?),
        };
        let Some(link) = metadata.as_ref().filter(|metadata| metadata.is_symlink()) else {
            // A replacement would delete a device or a pipe, and write nothing to it.
            if metadata.as_ref().is_some_and(|it| !it.is_file() && !it.is_dir()) {
                return Err(io::Error::other("the path is not a regular file"));
            }
            return Ok(Target { path, metadata, link_owners });
        };
        link_owners.push(link.uid());
        path = get_directory(&path).join(fs::read_link(&path)?);
    }
    Err(io::Error::other(format!("the path has more than {MAX_LINK_COUNT} symbolic links")))
}

fn get_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn updates_through_a_link_and_its_target_exclude_each_other() {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["link", "real/counter"].map(|name| directory.path().join(name));
        replace_file(&paths[1], b"0", Access::Private).unwrap();
        symlink("real/counter", &paths[0]).unwrap();
        std::thread::scope(|scope| {
            for path in paths.iter().cycle().take(16) {
                scope.spawn(move || {
                    let _lock = lock_file(path).unwrap();
                    let count: u32 = fs::read_to_string(path).unwrap().parse().unwrap();
                    replace_file(path, (count + 1).to_string().as_bytes(), Access::Private)
                        .unwrap();
                });
            }
        });
        assert_eq!(fs::read_to_string(&paths[1]).unwrap(), "16");
        assert!(paths[0].is_symlink());
    }

    #[test]
    fn special_file_is_not_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("socket");
        let _listener = std::os::unix::net::UnixListener::bind(&path).unwrap();
        let error = replace_file(&path, b"0", Access::Private).unwrap_err();
        assert!(error.to_string().contains("not a regular file") && !path.is_file(), "{error}");
    }

    #[test]
    fn other_users_cannot_redirect_or_intercept_a_write() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        fs::write(&path, "").unwrap();
        let mut target = resolve_target(&path).unwrap();
        let owner = target.metadata.as_ref().unwrap().uid();
        let (writer, other_user) = (owner + 1, owner + 2);
        for (link_owner, is_allowed) in [(owner, true), (writer, true), (other_user, false)] {
            target.link_owners = vec![link_owner];
            assert_eq!(target.check_owners(writer).is_ok(), is_allowed, "{link_owner}");
        }

        if owner == ROOT_USER_ID {
            std::os::unix::fs::chown(&path, Some(other_user), None).unwrap();
        }
        let target = resolve_target(&path).unwrap();
        target.check_owners(writer).unwrap();
        fs::set_permissions(directory.path(), Permissions::from_mode(0o1777)).unwrap();
        assert_eq!(target.check_owners(writer).unwrap_err().kind(), ErrorKind::PermissionDenied);
    }
}
