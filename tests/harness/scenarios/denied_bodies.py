"""The steps that `denied_bodies_read_as_gone.py` and `transfer_loses_denied_bodies.py` share."""

import time

from harness import IS_CONTROL, DelayedLink, create_organization, run_cli, run_json, wait_until

POST_COUNT = 5
LINK_DELAY_SECONDS = 0.15


def describe_circle(circle, context):
    events = run_json("events", circle, "--action", "message.post", "-c", context)["events"]
    record = run_cli("record", "get", circle, "key", "-c", context, check=False)
    return f"posts {sorted({event['body_status'] for event in events})}, record {(record.stdout + record.stderr).strip()!r}"


def interrupt_body_fetch():
    """Kill beta's node between an invitation and the arrival of the circle's bodies, and remove the member while it is down."""
    link = DelayedLink(LINK_DELAY_SECONDS)
    (alpha,), (beta,) = (
        create_organization("alpha", prepare_node=link.add_node, worker_threads=None),
        create_organization("beta", prepare_node=link.add_node, worker_threads=None),
    )
    identity = run_json("whoami", "-c", "beta")["identity"]
    bob = f"{identity['person']}@beta" if isinstance(identity, dict) else identity
    run_cli("realm", "create", "project", "-c", "alpha")
    realm = run_json("realm", "show", "project", "-c", "alpha")["id"]
    wait_until(
        lambda: run_cli("invite", bob, "project", "-c", "alpha", check=False).returncode == 0,
        30,
        "alpha knows beta",
        interval_seconds=0.1,
    )
    run_cli("circle", "create", "project/private", "-c", "alpha")
    run_cli(
        "post",
        "project/private",
        "--lines",
        "-f",
        "-",
        "-c",
        "alpha",
        input="".join(f"message {index}\n" for index in range(POST_COUNT)),
    )
    run_cli("record", "put", "project/private", "key", "value", "-c", "alpha")
    circle = f"{realm}/{run_json('circle', 'list', 'project', '-c', 'alpha')['circles'][-1]['id']}"
    wait_until(
        lambda: run_cli("realm", "show", realm, "-c", "beta", check=False).returncode == 0,
        30,
        "beta has the realm",
        interval_seconds=0.1,
    )
    time.sleep(2)

    run_cli("invite", bob, circle, "-c", "alpha")
    # The commit reaches beta after one link delay, and the bodies after three.
    commit_number = run_json("realm", "show", realm, "-c", "alpha")["head"]["commit_number"]
    wait_until(
        lambda: run_json("realm", "show", realm, "-c", "beta")["head"]["commit_number"] >= commit_number,
        30,
        "beta has the invitation",
        0,
    )
    if not IS_CONTROL:
        beta.kill_server()
    time.sleep(2)
    run_cli("member", "remove", circle, bob, "-c", "alpha")
    if not IS_CONTROL:
        beta.start_server()
        beta.wait_until_ready()
    time.sleep(5)
    return alpha, beta, bob, realm, circle
