"""While a member organization catches up, `person offboard` reports `has_left_all_realms: true` for a person who stays a member.

The person was added during the outage. The command lists their realms from the local mirror, which does not say that it lags.
"""

import signal
import time

from harness import IS_CONTROL, create_organization, create_shared_realm, run_case, run_cli, run_json

BACKLOG_EVENT_COUNT = 400_000


def run_scenario():
    create_organization("alpha", worker_threads=None)
    (beta,) = create_organization("beta", worker_threads=None)
    create_shared_realm("project")
    administrator = ["-c", "beta", "--credential", "beta-admin.json"]
    run_cli("grant", "issue", "bob", "-o", "bob.json", *administrator)
    bob = run_cli("whoami", "-c", "beta", "--credential", "bob.json").stdout.splitlines()[0]
    if not IS_CONTROL:
        beta.process.send_signal(signal.SIGSTOP)
    run_cli("post", "project", "--lines", "--file", "-", "-c", "alpha", input="sample\n" * BACKLOG_EVENT_COUNT)
    run_cli("invite", bob, "project", "-c", "alpha")
    beta.process.send_signal(signal.SIGCONT)
    time.sleep(3 if IS_CONTROL else 0)
    has_left = run_json("person", "offboard", "bob", *administrator)["has_left_all_realms"]
    is_member = bob in run_cli("member", "list", "project", "-c", "alpha").stdout
    repetition_status = run_cli("person", "offboard", bob.split("@")[0], *administrator, check=False).returncode
    return (
        not (has_left and is_member),
        f"has_left_all_realms: {has_left}; still a member: {is_member}; repeating the command exits with status {repetition_status}",
    )


run_case(run_scenario, "the person has left the realm, or has_left_all_realms is false")
