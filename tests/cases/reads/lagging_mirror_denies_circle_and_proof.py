"""On a lagging mirror, `invite`, `circle create`, `record erase` and `audit prove` say that committed items don't exist.

Promise: reads.md, "Acting on a read": the first three fail with `station_unavailable` or `replica_behind`; CLI-1
(status 4 is "not found", and 6 is "try again"). `events --id` gives status 6 for the event that `audit prove` denies.
The member's node was stopped during those commits, and the station is now down. In the control the node has them.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_shared_realm,
    get_person_reference,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

EXPECTED = "no command exits with status 4"


def stop_node(node):
    node.process.terminate()
    node.process.wait()


def run_scenario():
    (alpha,) = create_organization("alpha", worker_threads=None)
    (beta,) = create_organization("beta", worker_threads=None)
    create_shared_realm("project", role="admin")
    owner, guest = get_person_reference("alpha"), get_person_reference("beta")
    if not IS_CONTROL:
        stop_node(beta)
    event_id = run_json("post", "project", "approved", "-c", "alpha")["event_id"]
    run_cli("circle", "create", "project/tasks", "-c", "alpha")
    run_cli("invite", guest, "project/tasks", "--role", "admin", "-c", "alpha")
    if IS_CONTROL:
        wait_until(
            lambda: run_cli("events", "project/tasks", "-c", "beta", check=False).returncode == 0,
            30,
            "the circle",
            interval_seconds=0.1,
        )
        stop_node(beta)
    stop_node(alpha)
    beta.start_server()
    run_cli("events", "project", "-c", "beta")
    commands = {
        "invite": ["invite", owner, "project/tasks"],
        "circle create": ["circle", "create", "project/tasks/open"],
        "record erase": ["record", "erase", "project/tasks", "key"],
        "audit prove": ["audit", "prove", event_id, "--realm", "project", "-o", "post.proof"],
        "events --id": ["events", "project", "--id", event_id],
    }
    options = ["-c", "beta", "--retry-timeout", "1s"]
    statuses = {name: run_cli(*command, *options, check=False).returncode for name, command in commands.items()}
    return 4 not in statuses.values(), f"exit statuses: {statuses}"


run_case(run_scenario, EXPECTED)
