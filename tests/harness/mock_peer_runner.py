"""Runs one scenario of the `mock_peer` example of realmlog-byzantine against REALMLOG_BINARY."""

import os
import signal
import subprocess
import sys
import tempfile

SCENARIO_TIMEOUT_SECONDS = 600


def run_scenario(scenario_name, *options):
    """Exits with 1 if the fault exists, 0 if it does not, and 2 on a harness error."""
    try:
        with tempfile.TemporaryDirectory() as temporary_directory:
            command = [
                os.environ["REALMLOG_MOCK_PEER"],
                os.environ["REALMLOG_BINARY"],
                scenario_name,
                *options,
                *sys.argv[1:],
            ]
            environment = dict(os.environ, TMPDIR=temporary_directory, REALMLOG_HOME=temporary_directory)
            process = subprocess.Popen(command, env=environment, start_new_session=True)
            try:
                status = process.wait(SCENARIO_TIMEOUT_SECONDS)
            finally:
                # The nodes exit with their parent process.
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGKILL)
                    process.wait()
    except Exception as error:
        print(f"harness error: {error!r}", file=sys.stderr)
        status = 2
    sys.exit(status if status in (0, 1) else 2)
