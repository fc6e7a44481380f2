"""Shifts the wall clock of a node with libfaketime."""

import glob
import os
import subprocess
import uuid
from pathlib import Path

from harness.environment import WORK_DIRECTORY


def set_clock_offset(node, offset):
    Path("clock-offset.new").write_text(offset + "\n")
    os.replace("clock-offset.new", f"{node.directory}.clock-offset")


def build_faketime_environment(**variables):
    patterns = [os.getenv("LIBFAKETIME", ""), "/usr/lib/*/faketime/libfaketimeMT.so.1"]
    libraries = [path for pattern in patterns for path in glob.glob(pattern)]
    if not libraries:
        raise RuntimeError("libfaketimeMT.so.1 was not found; install libfaketime or set LIBFAKETIME")
    return dict(
        os.environ,
        LD_PRELOAD=libraries[0],
        FAKETIME_CACHE_DURATION="1",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        NO_FAKE_STAT="1",
        FAKETIME_DISABLE_SHM="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
        **variables,
    )


def create_faketime_environment(node):
    set_clock_offset(node, "+0")
    return build_faketime_environment(FAKETIME_TIMESTAMP_FILE=str(WORK_DIRECTORY / f"{node.directory}.clock-offset"))


def enable_faketime(node):
    """From its next start, give the wall clock of `node` the offset of `set_clock_offset`."""
    node.process_options["env"] = create_faketime_environment(node)


BOOT_ID_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>

int open64(const char *path, int flags, ...) {
    int (*open_file)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
    va_list arguments;
    va_start(arguments, flags);
    int mode = va_arg(arguments, int);
    va_end(arguments);
    return open_file(strcmp(path, "/proc/sys/kernel/random/boot_id") ? path : getenv("BOOT_ID_FILE"), flags, mode);
}
"""


def simulate_reboot(node):
    """From its next start, give `node` a new boot id. It needs `enable_faketime` and `cc`."""
    library_path = WORK_DIRECTORY / "boot_id.so"
    if not library_path.exists():
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library_path, "-xc", "-", "-ldl"],
            input=BOOT_ID_LIBRARY_SOURCE,
            text=True,
            check=True,
        )
    boot_id_path, environment = WORK_DIRECTORY / f"{node.directory}.boot-id", node.process_options["env"]
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    if "BOOT_ID_FILE" not in environment:
        environment.update(LD_PRELOAD=f"{library_path} {environment['LD_PRELOAD']}", BOOT_ID_FILE=str(boot_id_path))
