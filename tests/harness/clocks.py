"""Shifts the wall clock of a node with libfaketime."""

import glob
import os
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
