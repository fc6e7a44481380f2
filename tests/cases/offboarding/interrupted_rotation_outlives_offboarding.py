"""A `person rotate-key` that overlaps an offboarding and is then killed leaves the person a live grant.

Promise: AUTH-15. A proxy holds the rotation's grant until the offboarding has finished. The control delivers it before.
"""

from harness import (
    BINARY,
    IS_CONTROL,
    FaultProxy,
    create_organization,
    run_case,
    run_cli,
    run_json,
    start_process,
    wait_until,
)

EXPECTED = "the offboarded person is not listed"
ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    run_cli("grant", "issue", "leaver", "-o", "leaver.json", *ADMINISTRATOR)
    options = ["--public-key", run_json("key", "generate", "new.json")["public_key"], "-o", "bundle.json"]
    proxy = FaultProxy(node, lambda path, body: "delay_request" if path == "/v1/control/events" else None)
    command = [BINARY, "person", "rotate-key", "leaver", *options, *ADMINISTRATOR, "--endpoint", proxy.url]
    rotation = start_process(command, "rotation.log")
    wait_until(lambda: proxy.delayed_requests, 30, "the grant", interval_seconds=0.1)
    rotation.kill()
    if IS_CONTROL:
        proxy.deliver_delayed_requests()
    run_cli("person", "offboard", "leaver", *ADMINISTRATOR)
    proxy.deliver_delayed_requests()
    names = [person["name"] for person in run_json("person", "list")["persons"]]
    return "leaver" not in names, f"the persons are {names}"


run_case(run_scenario, EXPECTED)
