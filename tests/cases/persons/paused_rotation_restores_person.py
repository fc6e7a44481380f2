"""A rotation or renewal restores a person whose whole offboarding runs before its signature, if it is then cut off.

Promise: AUTH-15. A proxy holds the command's request for a basis, and passes nothing after its grant. The control cuts
nothing off.
"""

from harness import IS_CONTROL, FaultProxy, create_organization, run_case, run_cli, run_json, wait_until

ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def run_around_offboarding(node, name, *arguments):
    run_cli("grant", "issue", name, "-o", f"{name}.json", "--lifetime", "30d", *ADMINISTRATOR)
    paths = set()

    def select_fault(path, body):
        if "/v1/control/events" in paths and not IS_CONTROL:
            return "delay_request"
        is_first_request = path not in paths
        paths.add(path)
        if path == "/v1/control/head" and is_first_request:
            run_cli("person", "offboard", name, *ADMINISTRATOR)
        return None

    options = ["--endpoint", FaultProxy(node, select_fault).url, "--retry-timeout", "5s"]
    assert run_cli(*arguments, *options, *ADMINISTRATOR, check=False).returncode != 0
    wait_until(lambda: "/v1/control/head" in paths, 30, "the request for a basis", interval_seconds=0.1)


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    options = ["--public-key", run_json("key", "generate", "new.json")["public_key"], "-o", "bundle.json"]
    run_around_offboarding(node, "rotated", "person", "rotate-key", "rotated", *options)
    run_around_offboarding(node, "renewed", "grant", "renew", "renewed.json")
    names = {person["name"] for person in run_json("person", "list")["persons"]}
    return not names & {"rotated", "renewed"}, f"the persons are {sorted(names)}"


run_case(run_scenario, "neither offboarded person is listed")
