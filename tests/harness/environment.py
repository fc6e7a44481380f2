"""The parameters that the runner passes to a case. The import creates and enters the case's work directory."""

import os
import sys
import tempfile
import time
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
PROGRAM_DIRECTORY = Path(__file__).resolve().parent / "programs"
BINARY = Path(os.environ["REALMLOG_BINARY"])
BINARY_0_3_0 = os.environ.get("REALMLOG_BINARY_0_3_0")
BINARY_6391EE76 = os.environ.get("REALMLOG_BINARY_6391EE76")
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="realmlog-repro-"))

os.chdir(WORK_DIRECTORY)
os.environ.update(REALMLOG_HOME=str(WORK_DIRECTORY / "home"), REALMLOG_PASSPHRASE="repro-passphrase")


def log_progress(*parts):
    print(f"[{time.monotonic() - START_TIME:6.1f} s]", *parts, file=sys.stderr, flush=True)
