"""A put that follows a read must not erase another job's update, although the command cannot see that read.

Two jobs each read a counter and then write it. They share a worker name, or the second reads under another
`REALMLOG_HOME`. In the control each job has its own name, and one home directory.
"""

import os
from pathlib import Path

from harness import IS_CONTROL, Organization, create_realm, run_cli, run_comparison_case


def run_scenario():
    alpha = Organization("alpha")
    realm = create_realm("project", "alpha")
    home = os.environ["REALMLOG_HOME"]

    def run_job(worker, *arguments, directory=home):
        os.environ["REALMLOG_HOME"] = directory
        options = ["--credential", "alpha.json", "--endpoint", alpha.nodes[0].url, "--worker", worker]
        return run_cli("record", arguments[0], realm, *arguments[1:], *options, check=False).returncode

    statuses = {}
    for key, worker, read_directory in ("name", "first", home), ("home", "second", str(Path("other").absolute())):
        worker, read_directory = ("second", home) if IS_CONTROL else (worker, read_directory)
        # The home directory must have no trace of the record.
        assert run_job("setup", "put", key, "0", directory=str(Path("setup").absolute())) == 0
        assert run_job(worker, "get", key, directory=read_directory) == 0
        first_directory = home if key == "name" else str(Path("first").absolute())
        assert run_job("first", "get", key, directory=first_directory) == 0
        assert run_job("first", "put", key, "1", directory=first_directory) == 0
        statuses[key] = "refused" if run_job(worker, "put", key, "1") else "committed"
    return {"name": "refused", "home": "refused"}, statuses


run_comparison_case(run_scenario)
