"""After a recovery, the mirror keeps a second copy of an idle realm's record values, until the station is full.

OPS-12: the station refuses all content with 68% of its budget in its own ledger. Only a commit in the idle realm
deletes the copy, and a post there is refused too. In the control the backup has every commit, so nothing is copied.
"""

import shutil

from harness import (
    IS_CONTROL,
    create_organization,
    invite_person,
    post_filler,
    read_body_status,
    recover_station,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

EXPECTED = "after the recovery, a budget of 128 MiB takes 48 MiB of posts beside 40 MB of records"
STORAGE_TABLE = '[storage]\ndisk_budget = "128 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 2\n'


def run_scenario():
    (node,) = create_organization("alpha", tables=STORAGE_TABLE)
    create_organization("beta")
    idle_realm, busy_realm = [run_json("realm", "create", name, "-c", "alpha")["realm"] for name in ("idle", "busy")]
    invite_person("beta", "idle", "alpha")
    for index in range(40):
        run_cli("record", "put", idle_realm, f"key{index}", "--file", "-", "-c", "alpha", input="v" * 1_000_000)
    if not IS_CONTROL:
        node.run_command("station", "backup", "alpha.backup")
    event_id = run_json("post", idle_realm, "the last post", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(idle_realm, event_id, "beta") == "available", 30, "the member has the post")
    if IS_CONTROL:
        node.run_command("station", "backup", "alpha.backup")

    node.kill_server()
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", "alpha.backup")
    node.start_server()
    recover_station(node, "alpha")
    try:
        post_filler(busy_realm, "alpha", 48 << 20)
    except RuntimeError as error:
        if "storage_unavailable" not in str(error):
            raise
        usage = node.get_disk_usage()
        post = run_cli("post", idle_realm, "x", "-c", "alpha", "--retry-timeout", "3s", check=False)
        return False, (
            f"posts were refused for 60 s; governed: {usage['governed_bytes'] >> 20} MiB; "
            f"mirror: {usage['mirror_bytes'] >> 20} MiB; a post in the idle realm exits with status {post.returncode}"
        )
    return True, "every post committed"


run_case(run_scenario, EXPECTED)
