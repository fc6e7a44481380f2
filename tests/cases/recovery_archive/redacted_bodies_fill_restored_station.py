"""A station that uses under 16 of its 64 MiB after redactions uses over 150 MiB after a restore, and refuses content.

`restore_backup` must keep the holes of erased bodies. `--control` redacts 40 messages instead of 400.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_doctor_line,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)


def run_scenario():
    (node,) = create_organization("alpha", 1, '[storage]\ncheckpoint_interval_seconds = 1\ndisk_budget = "64 MiB"\n')
    realm = create_realm("project", "alpha")
    for _ in range(40 if IS_CONTROL else 400):
        post = run_json("post", realm, "--file", "-", "--retry-timeout", "60s", input="x" * 500_000)
        run_cli("message", "redact", realm, post["event_id"])
    wait_until(lambda: node.get_disk_usage()["used_bytes"] < 16 << 20, 30, "erased")
    node.run_command("station", "backup", "b")
    restore_backup(node, "b")
    r = recover_station(node, "alpha", "--wait", 20, check=False)
    p = run_cli("post", realm, "x", "--retry-timeout", "30s", check=False)
    return p.returncode == 0, f"{summarize_result(r)} {summarize_result(p)} {get_doctor_line(node, 'disk')}"


run_case(run_scenario, "post")
