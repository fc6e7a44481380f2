"""A put must not overwrite a newer value after a power loss has discarded the version that the CLI had read.

The worker's REALMLOG_HOME is on a loop device, which keeps only the blocks that have reached it. The control syncs
the file system before the power loss.
"""

import os
from pathlib import Path

from harness import IS_CONTROL, LoopVolume, create_organization, create_realm, run_case, run_cli


def run_scenario():
    (node,) = create_organization("alpha")
    realm = create_realm("project", "alpha")
    run_cli("record", "put", realm, "counter", 1, "-c", "alpha")
    volume = LoopVolume("worker-home", size_mib=16)
    environment = dict(os.environ, REALMLOG_HOME=str(Path("worker-home").absolute()), REALMLOG_ENDPOINTS=node.url)
    options = ["--worker", "first", "--credential", "alpha.json"]
    run_cli("record", "get", realm, "counter", *options, env=environment)
    if IS_CONTROL:
        volume.take_snapshot()
    else:
        volume.copy_blocks()
    volume.restore_snapshot()
    run_cli("record", "put", realm, "counter", 100, "-c", "alpha")
    put = run_cli("record", "put", realm, "counter", 2, *options, env=environment, check=False)
    value = run_cli("record", "get", realm, "counter", "-c", "alpha").stdout
    return value == "100", f"the outdated put exited with status {put.returncode}, and the value is {value}"


run_case(run_scenario, "the outdated put fails, and the value stays 100")
