"""Atomically replaces a private file, through symbolic links and keeping its owner."""

import os
import stat
import tempfile
from pathlib import Path

MAX_LINK_COUNT = 40
ROOT_USER_ID = 0
SHARED_DIRECTORY_MODE = stat.S_ISVTX | stat.S_IWOTH


def resolve_target(path: Path) -> tuple[Path, set[int]]:
    """Return the file at the end of `path`'s symbolic links, and the owners of those links."""
    link_owners: set[int] = set()
    for _ in range(MAX_LINK_COUNT + 1):
        if not path.is_symlink():
            return path, link_owners
        link_owners.add(path.lstat().st_uid)
        path = path.parent / path.readlink()
    raise OSError(f"{path} has more than {MAX_LINK_COUNT} symbolic links")


def write_private_file(path: Path, text: str) -> None:
    """Replace `path` with a file of mode 0600.

    Another user can neither redirect the write to a third party's file, nor obtain `text` by
    creating the file in advance in a directory such as `/tmp`.
    """
    target, link_owners = resolve_target(path)
    previous = target.lstat() if target.exists() else None
    if previous and not target.is_file() and not target.is_dir():
        raise OSError(f"{path} is not a regular file")
    descriptor, temporary_path = tempfile.mkstemp(dir=target.parent)
    try:
        with open(descriptor, "w") as file:
            user_id = os.fstat(descriptor).st_uid
            owner = previous.st_uid if previous else user_id
            if link_owners - {user_id, ROOT_USER_ID, owner}:
                raise PermissionError(f"{path} is a symbolic link to a file of another user")
            is_shared = ~target.parent.stat().st_mode & SHARED_DIRECTORY_MODE == 0
            if is_shared and owner not in (user_id, ROOT_USER_ID):
                raise PermissionError(f"{target} belongs to user {owner} in a shared directory")
            if previous and owner != user_id:
                os.fchown(descriptor, owner, previous.st_gid)
            file.write(text)
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary_path, target)
    finally:
        Path(temporary_path).unlink(missing_ok=True)
