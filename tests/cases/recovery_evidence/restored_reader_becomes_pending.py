"""After a restore of a 0.1 backup, a realm to which the organization has not written is pending if its station returns late.

The realm to which it has written stays accepted, and an invitation after the upgrade is pending, also after a post.
With `--control` the station keeps running.
"""

import json

from harness import IS_CONTROL, open_fixture, retry_cli, run_case, run_json, wait_until


def list_realms():
    return json.loads(retry_cli("realm", "list", "--json", "-c", "alpha", timeout_seconds=90).stdout)["realms"]


def run_scenario():
    fixture = open_fixture("transfer_and_memberships_0_1")
    alpha, beta = fixture.alpha, fixture.beta
    alpha.start_servers()
    if IS_CONTROL:
        beta.start_servers()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station(*[] if IS_CONTROL else ["--wait", 0, "--skip-unreachable"])
    list_realms()
    if not IS_CONTROL:
        beta.start_servers()
    later_realm = run_json("realm", "create", "later", "-c", "beta")["realm"]
    retry_cli("invite", alpha.person_reference, later_realm, "-c", "beta")
    retry_cli("post", later_realm, "by id", "-c", "alpha", timeout_seconds=90)
    assert wait_until(lambda: {realm["name"] for realm in list_realms()} >= {"written", "unwritten", "later"}, 90)

    pending_names = {realm["name"] for realm in list_realms() if realm["is_pending"]}
    # An assertion is a harness error, which an expected failure does not hide.
    assert "later" in pending_names and "written" not in pending_names, pending_names
    return pending_names == {"later"}, f"pending: {sorted(pending_names)}"


run_case(run_scenario, "only the invitation after the upgrade is pending")
