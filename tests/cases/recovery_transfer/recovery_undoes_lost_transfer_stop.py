"""An ordinary recovery undoes the stop of a reopened realm whose lost commits had transferred it.

B-3; recovery.md, Late reports. The backup follows `--reopen-all` and precedes beta's report. In the second recovery beta
reports before alpha signs, so alpha compares no hashes. Both stations then confirm commits, and alpha's `doctor` passes.
`--unreported` keeps beta down until the second recovery, so neither station warns. `--control` backs up after the stop.
"""

import sys

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_doctor_line,
    invite_person,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
    transfer_realm,
    wait_until,
)


def run_scenario():
    (node,), (member,) = create_organization("alpha"), create_organization("beta")
    realm = create_realm("project", "alpha")
    node.run_command("station", "backup", "first.backup")
    invite_person("beta", "project", "alpha")
    transfer_realm(realm, member, "alpha")
    retry_cli("post", realm, "at the new station", "-c", "beta")
    member.stop_server()
    restore_backup(node, "first.backup")
    recover_station(node, "alpha", "--wait", 2, "--skip-unreachable", "--reopen-all")
    retry_cli("post", realm, "after the first recovery", "-c", "alpha")
    node.run_command("station", "backup", "reopened.backup")

    def post_message(context):
        return run_cli("post", realm, "x", "-c", context, "--retry-timeout", "10s", check=False)

    if "--unreported" not in sys.argv:
        member.start_server()
        wait_until(lambda: node.get_operator_json("/station/status")["recovery"] is None, 60, "beta's report")
        assert "diverged" in post_message("alpha").stderr, "alpha has not stopped the realm"
        node.run_command("station", "backup", "stopped.backup")
    restore_backup(node, "stopped.backup" if IS_CONTROL else "reopened.backup")
    if "--unreported" in sys.argv:
        member.start_server()
    recovery = recover_station(node, "alpha", check=False)
    assert recovery.returncode and "stays closed" in recovery.stderr, summarize_result(recovery)
    wait_until(lambda: post_message("alpha").returncode, 15, interval_seconds=1)
    stopped, continued = posts = [post_message(context) for context in ("alpha", "beta")]
    has_failure = wait_until(lambda: "had transferred it" in get_doctor_line(node, "realms"), 60, interval_seconds=1)
    has_warning = wait_until(lambda: "has forked" in get_doctor_line(member, "realms"), 30, interval_seconds=1)
    return "diverged" in stopped.stderr and continued.returncode == 0 and has_failure and has_warning, (
        f"posts: {list(map(summarize_result, posts))}; alpha's doctor: {get_doctor_line(node, 'realms')}"
    )


run_case(run_scenario, "alpha refuses a post as `diverged`, and beta commits one")
