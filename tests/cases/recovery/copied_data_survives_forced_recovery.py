"""`station backup` needs a leader, so it must name the way to save a node's data before a forced recovery.

The case follows that advice: the copy brings back a post that was only in the Raft log, after all disks were emptied.
"""

import shutil
import signal

from harness import Organization, create_realm, retry_cli, run_case, run_cli, summarize_result, wait_until


def run_scenario():
    alpha = Organization("alpha", node_count=3)
    realm, survivor = create_realm("project", "alpha"), alpha.nodes[0]
    run_cli("post", realm, "the last post", "-c", "alpha")
    assert "the last post" in retry_cli("events", realm, "-c", "alpha", "--endpoint", survivor.url).stdout
    alpha.stop_servers(signal.SIGKILL)
    for node in alpha.nodes[1:]:
        shutil.rmtree(node.directory / "data")

    def start_without_majority():
        alpha.start_servers()
        assert wait_until(lambda: survivor.get_operator_json("/status")["consensus"]["needs_forced_recovery"], 30)

    start_without_majority()
    backup = survivor.run_command("station", "backup", "alpha.backup", check=False)
    alpha.stop_servers()
    shutil.copytree(survivor.directory / "data", "saved")
    for node in alpha.nodes:
        shutil.rmtree(node.directory / "data")
    shutil.copytree("saved", survivor.directory / "data")
    start_without_majority()
    alpha.recover_station()
    has_post = "the last post" in retry_cli("events", realm, "-c", "alpha").stdout
    return "copy its data_directory" in backup.stderr and has_post, f"{summarize_result(backup)}; post: {has_post}"


run_case(run_scenario, "the refusal names the copy, from which a recovery restores the post")
