"""`accept-transfer --skip-bodies` loses bodies that a running member holds.

gamma holds all 60 MiB of a private circle, and keeps running. The new station has an archive and a budget of 32 MiB.
After the skip, its import waits for room, so the operator raises the budget and restarts it. `--control` raises the budget
before the skip. `--keep-budget` never raises it. `--default-budget` has 300 MiB of bodies and no budget or archive, and only
restarts the new station after the skip.
"""

import sys
import time

from harness import (
    IS_CONTROL,
    commit_transfers_before_copy,
    create_archive_table,
    create_organization,
    create_realm,
    get_doctor_line,
    invite_person,
    post_filler,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

HAS_BUDGET = "--default-budget" not in sys.argv


def format_tables(budget_mebibytes):
    table = f'[storage]\ndisk_budget = "{budget_mebibytes} MiB"\nmin_local_history = "2s"\n'
    return table + create_archive_table("archive") if HAS_BUDGET else ""


def run_scenario():
    commit_transfers_before_copy()
    (former,) = create_organization("alpha")
    (target,) = create_organization("beta", tables=format_tables(32))
    (member,) = create_organization("gamma")
    realm = create_realm("project", "alpha", "beta", "gamma")

    def count_absent_bodies(node):
        options = ["--realm", realm, "--bodies", "-o", f"{node.directory}.audit", "--config", node.directory]
        return run_json("audit", "export", *options)["omitted_body_count"]

    def has_transfer():
        return "realm.transfer" in run_cli("events", realm, "--newest", "--limit", 1, "--json", "-c", "gamma").stdout

    run_cli("circle", "create", "project/private", "-c", "alpha")
    invite_person("gamma", "project/private", "alpha")
    run_cli("circle", "create", "project/alpha-only", "-c", "alpha")
    post_filler("project/private", "alpha", (60 if HAS_BUDGET else 300) << 20)
    time.sleep(5)
    acceptance = ["station", "accept-transfer", realm, "--output", "acceptance.json", "--config", target.directory]
    retry_cli(*acceptance)
    time.sleep(2)
    target.stop_server()
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    wait_until(has_transfer, 30, "gamma applies the transfer")
    former.kill_server()
    expected_count = count_absent_bodies(member)
    assert expected_count == 1, expected_count
    target.start_server()
    target.wait_until_ready()
    if HAS_BUDGET:
        time.sleep(10)
    if IS_CONTROL:
        target.restart_server(format_tables(512))
        time.sleep(10)
    retry_cli(*acceptance, "--skip-bodies")
    if not IS_CONTROL and "--keep-budget" not in sys.argv:
        time.sleep(3 if HAS_BUDGET else 0)
        target.restart_server(format_tables(512))
    post = run_cli("post", realm, "after the transfer", "-c", "gamma", "--retry-timeout", "70s", check=False)
    if post.returncode:
        return False, f"the post: status {post.returncode}; {get_doctor_line(target, 'realms')}"
    time.sleep(10)
    absent_count = count_absent_bodies(target)
    return absent_count == expected_count, f"the new station lacks {absent_count} bodies"


run_case(run_scenario, "the realm takes a post, and the new station lacks only the body that gamma lacks")
