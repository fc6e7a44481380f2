"""An unreadable `lost+found` in the data directory turns `disk_budget` off.

Every ext4 file system has that directory with owner root and mode 0700, so this is the case of a node that runs as its
own user with `data_directory` at a mount point. The script creates the directory with mode 000. As root, it starts
the node without the capabilities that override file permissions. The control has no `lost+found`.
"""

import os

from harness import IS_CONTROL, Node, create_organization, post_lines, run_case, run_cli

BUDGET_MEGABYTES = 64


class RestrictedNode(Node):
    def start_server(self):
        self.data_directory.mkdir(0o700, exist_ok=True)
        if not IS_CONTROL:
            (self.data_directory / "lost+found").mkdir(0o000)
        super().start_server(
            prefix=["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
        )


def run_scenario():
    (node,) = create_organization(
        "alpha", 1, f'[storage]\ndisk_budget = "{BUDGET_MEGABYTES} MB"', create_node=RestrictedNode, worker_threads=None
    )
    run_cli("realm", "create", "notes", "-c", "alpha")
    for _ in range(50):
        if post_lines("notes", "alpha", ["x" * 100_000] * 50, "--retry-timeout", "3s", check=False).returncode:
            break
    paths = [
        path for name in ("raft", "governed") for path in (node.data_directory / name).rglob("*") if path.is_file()
    ]
    used_megabytes = sum(path.stat().st_blocks * 512 for path in paths) // 1_000_000
    doctor = node.run_command("doctor", check=False)
    disk_lines = [line for line in doctor.stdout.splitlines() if " disk " in line]
    return (
        used_megabytes <= BUDGET_MEGABYTES,
        f"the data directory holds {used_megabytes} MB; doctor exits {doctor.returncode}: {disk_lines}",
    )


run_case(run_scenario, f"the data directory holds at most {BUDGET_MEGABYTES} MB, or the node refuses to start")
