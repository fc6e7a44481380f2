"""Under writes that fill the budget within seconds, a follower needs a snapshot that does not fit, and discards its state.

No node has a fault. `--control` gives the nodes a budget that the writes do not fill.
"""

import time
from pathlib import Path

from harness import IS_CONTROL, create_archive_table, create_organization, post_filler, run_case, run_cli

BUDGET = "1 GiB" if IS_CONTROL else "32 MiB"
STORAGE_TABLE = f'[storage]\ndisk_budget = "{BUDGET}"\nmin_local_history = "2s"\n'


def run_scenario():
    nodes = create_organization("alpha", 3, STORAGE_TABLE + create_archive_table("archive"))
    run_cli("realm", "create", "project", "-c", "alpha")
    post_filler("project", "alpha", 128 << 20)
    # A follower waits 4 s for room before it discards its state.
    time.sleep(6)
    names = [str(node.directory) for node in nodes]
    retired_names = [name for name in names if "gives up its Raft id" in Path(f"{name}.log").read_text()]
    return not retired_names, f"the nodes that gave up their Raft ids: {retired_names}"


run_case(run_scenario, "every node keeps its state")
