"""After a trial restore, a real recovery silently omits everything that production archived since.

The trial follows docs/station-operations.md on a separate node with a copy of node.toml and
identity/, and so with the same [archive], without which it cannot recover. It makes no write and
is then discarded. Its recovery leaves a volume of a later key epoch in the archive. Production
continues, and its `doctor` and `archive verify` pass. In a later real recovery, the documented remedy
(a higher --counter) adopts the trial's chain of volumes instead of production's.

With --control there is no trial.
"""

import shutil
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    Node,
    create_organization,
    create_realm,
    find_files_with,
    recover_station,
    run_case,
    run_cli,
    run_json,
    wait_until,
)


def run_trial_restore(production):
    """Restore and recover on other ports. The organization has no peers or siblings to contact."""
    trial = Node("trial")
    shutil.copytree(production.directory, trial.directory, ignore=shutil.ignore_patterns("data"))
    path = trial.directory / "node.toml"
    settings = path.read_text().replace(f":{production.peer_port}", f":{trial.peer_port}")
    path.write_text(settings.replace(f":{production.client_port}", f":{trial.client_port}"))
    trial.run_command("station", "restore", "station.backup")
    trial.start_server()
    trial.wait_until_listening()
    recover_station(trial, "alpha", "--wait", 10, counter=1, check=False)
    time.sleep(5)
    trial.stop_server()


def run_scenario():
    Path("archive").mkdir()
    settings = (
        f'[storage]\nmin_local_history = "2s"\n[archive]\ndirectory = "{WORK_DIRECTORY / "archive"}"\ninterval = "2s"\n'
    )
    (node,) = create_organization("alpha", 1, settings, worker_threads=None)
    realm = create_realm("project", "alpha")
    run_cli("grant", "issue", "worker", "-o", "worker.json")
    run_cli("post", realm, "before-backup")
    wait_until(lambda: find_files_with("archive", b"before-backup"), 30, "the first post in the archive")
    node.run_command("station", "backup", "station.backup")
    if not IS_CONTROL:
        run_trial_restore(node)

    run_cli("grant", "revoke", "worker")
    for index in range(3):
        run_cli("post", realm, f"production-{index}")
    wait_until(lambda: find_files_with("archive", b"production-2"), 30, "the last post in the archive")
    time.sleep(4)
    check_statuses = [
        node.run_command(*command, check=False).returncode for command in (["doctor"], ["archive", "verify"])
    ]

    node.stop_server()
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", "station.backup")
    node.start_server()
    node.wait_until_listening()
    recovery = recover_station(node, "alpha", "--wait", 10, counter=1, check=False)
    if "certify a later key" in recovery.stderr:
        recovery = recover_station(node, "alpha", "--wait", 10, counter=10, check=False)
    if recovery.returncode:
        return True, f"station recover reports the problem: {recovery.stderr.strip()}"
    texts = [event["content"]["text"] for event in run_json("events", realm, "--action", "message.post")["events"]]
    post_status = run_cli("post", realm, "by the revoked agent", "--credential", "worker.json", check=False).returncode
    return len(texts) == 4 and post_status == 3, (
        f"before the loss, doctor and archive verify exit {check_statuses}; station recover exits 0 with "
        f"{recovery.stdout.strip()!r}; the realm has {texts}; a post by the revoked agent exits {post_status}"
    )


run_case(
    run_scenario,
    "the recovery returns all 4 archived posts and the archived revocation, or fails and names what it would omit",
)
