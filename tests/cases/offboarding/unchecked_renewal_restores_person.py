"""A new grant that is signed without a check of its person survives their offboarding.

Promise: AUTH-15. The 0.3.0 CLI signs such a grant with `--previous-bundle --keep-old-keys`, as the administrator or the
root. A proxy holds its first request to a path until the offboarding, by either CLI, reaches another path or ends. The
control signs before the offboarding.
"""

import threading

from harness import (
    BINARY,
    BINARY_0_3_0,
    IS_CONTROL,
    FaultProxy,
    create_organization,
    run_case,
    run_cli,
    run_json,
    start_process,
)

EXPECTED = "no renewed key works after the offboarding"
ADMINISTRATOR = ["--credential", "alpha-admin.json"]
ROOT = ["--root-key", "alpha-keys/root.key"]
# The renewal's held path, the offboarding's path that releases it, and the renewal's options.
ORDERS = [
    ("/v1/control/events", None, []),
    ("/v1/control/head", None, []),
    ("/v1/control/head", "/v1/realm-list", []),
    ("/v1/control/events", None, ROOT),
    ("/v1/control/events", "/v1/realm-list", ROOT),
]


def is_renewed_key_live(node, name, offboarding_binary, held_path, releasing_path, options):
    run_cli("grant", "issue", name, "-o", f"{name}.json", "--lifetime", "30d", *ADMINISTRATOR)
    person_id = run_cli("whoami", "--credential", f"{name}.json").stdout.partition("@")[0]
    public_key = run_json("key", "generate", f"{name}-new.json")["public_key"]
    is_held, is_released = threading.Event(), threading.Event()

    def hold_request(path, body):
        if path == held_path:
            is_held.set()
            is_released.wait()

    command = [BINARY_0_3_0, "person", "rotate-key", person_id, "--public-key", public_key, "-o", f"{name}.bundle"]
    command += ["--previous-bundle", f"{name}.json", "--keep-old-keys", *options, *ADMINISTRATOR]
    renewal = start_process([*command, "--endpoint", FaultProxy(node, hold_request).url], f"{name}.log")
    assert is_held.wait(30)

    def finish_renewal():
        is_released.set()
        renewal.wait()

    if IS_CONTROL:
        finish_renewal()
    proxy = FaultProxy(node, lambda path, body: finish_renewal() if path.split("?")[0] == releasing_path else None)
    arguments = ["person", "offboard", name, "--endpoint", proxy.url, *ADMINISTRATOR]
    result = run_cli(*arguments, binary=offboarding_binary, check=False)
    finish_renewal()
    is_listed = any(person["name"] == name for person in run_json("person", "list")["persons"])
    return result.returncode != 0 or is_listed or (renewal.returncode == 0) != IS_CONTROL


def run_scenario():
    (node,) = create_organization("alpha")
    cases = {
        f"{release}-{index}": (binary, *order)
        for release, binary in (("current", BINARY), ("earlier", BINARY_0_3_0))
        for index, order in enumerate(ORDERS)
    }
    live_names = [name for name, case in cases.items() if is_renewed_key_live(node, name, *case)]
    return not live_names, f"live keys or failed offboardings: {live_names}"


run_case(run_scenario, EXPECTED)
