"""A transferred realm takes no commit while its former station is down, for want of one body.

The new station is stopped while the transfer commits, and the former station is lost before it starts again. One message is in
a circle without members elsewhere. `--control` leaves the former station running. `--member-holds-body` adds gamma to that circle.
"""

import sys
import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_doctor_line,
    invite_person,
    run_case,
    run_cli,
    summarize_result,
    wait_until,
)


def run_scenario():
    (former,), (target,), _ = (create_organization(name) for name in ("alpha", "beta", "gamma"))
    realm = create_realm("project", "alpha", "beta", "gamma")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    if "--member-holds-body" in sys.argv:
        invite_person("gamma", "project/private", "alpha")
    run_cli("post", "project/private", "private", "-c", "alpha")
    target.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    time.sleep(2)
    target.stop_server()
    transfer = run_cli("realm", "transfer", "acceptance.json", "-c", "alpha", check=False)
    if transfer.returncode and not IS_CONTROL:
        return run_cli(
            "post", realm, "at the former station", "-c", "gamma"
        ).returncode == 0, f"the transfer: {summarize_result(transfer)}"
    wait_until(
        lambda: "realm.transfer" in run_cli("events", realm, "--json", "-c", "gamma").stdout,
        30,
        "gamma applies the transfer",
    )
    if not IS_CONTROL:
        former.kill_server()
    target.start_server()
    target.wait_until_ready()
    post = run_cli("post", realm, "after the transfer", "-c", "gamma", "--retry-timeout", "60s", check=False)
    return (
        post.returncode == 0,
        f"the post: status {post.returncode}; the new station: {get_doctor_line(target, 'realms')}",
    )


run_case(
    run_scenario, "the transfer is refused while its target lacks bodies, or the new station commits a post within 60 s"
)
