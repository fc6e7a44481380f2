"""Mounts file systems, and rolls them back. This needs root."""

import os
import shutil
import subprocess
from pathlib import Path

from harness.child_processes import run_program
from harness.waiting import wait_until

mount_points = []


def mount_file_system(directory, *arguments):
    """Mount at `directory`. `run_case` unmounts it."""
    Path(directory).mkdir(exist_ok=True)
    subprocess.run(["mount", *arguments, directory], check=True)
    mount_points.append(directory)


def unmount_file_system(directory):
    wait_until(
        lambda: subprocess.run(["umount", directory], capture_output=True).returncode == 0, 20, f"umount {directory}"
    )
    mount_points.remove(directory)


class LoopVolume:
    """An ext4 file system on a loop device, whose journal the default `commit_seconds` leaves to fsync."""

    def __init__(self, directory, size_mib=1024, commit_seconds=300):
        self.directory, self.image_path = Path(directory), f"{Path(directory).parts[0]}.img"
        self.mount_options = f"loop,noinit_itable,commit={commit_seconds}"
        with open(self.image_path, "wb") as image:
            image.truncate(size_mib << 20)
        run_program(["mkfs.ext4", "-q", "-m", 0, "-E", "lazy_itable_init=1,lazy_journal_init=1", self.image_path])
        self.mount_volume()

    def mount_volume(self):
        mount_file_system(self.directory, "-o", self.mount_options, self.image_path)

    def copy_blocks(self):
        """Copy what has reached the device, which is what a power loss keeps."""
        run_program(["cp", "--sparse=always", self.image_path, f"{self.image_path}.snapshot"])

    def take_snapshot(self):
        assert os.path.ismount(self.directory)
        run_program(["fsfreeze", "--freeze", self.directory])
        try:
            self.copy_blocks()
        finally:
            run_program(["fsfreeze", "--unfreeze", self.directory])

    def restore_snapshot(self):
        unmount_file_system(self.directory)
        os.replace(f"{self.image_path}.snapshot", self.image_path)
        self.mount_volume()


def move_data_to_volume(node):
    """Put `data/` of a node that has not started yet on a new `LoopVolume`."""
    data_directory, saved_directory = node.directory / "data", Path(f"{node.directory}.saved-data")
    if data_directory.exists():
        data_directory.rename(saved_directory)
    volume = LoopVolume(data_directory)
    (data_directory / "lost+found").rmdir()
    if saved_directory.exists():
        shutil.copytree(saved_directory, data_directory, dirs_exist_ok=True)
    return volume


def move_identity_to_volume(node):
    """Put `identity/` on a new `LoopVolume`. A node detects a rollback of `data/` alone, and then stops."""
    directory, saved_directory = node.directory / "identity", Path(f"{node.directory}.saved-identity")
    directory.rename(saved_directory)
    volume = LoopVolume(directory)
    # The default image path is that of the data volume.
    volume.image_path = Path(volume.image_path).rename(f"{node.directory}.identity.img")
    shutil.copytree(saved_directory, directory, dirs_exist_ok=True)
    return volume
