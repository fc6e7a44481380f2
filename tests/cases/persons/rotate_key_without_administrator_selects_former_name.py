"""`person rotate-key --root-key` keeps a SCIM user's latest name, also in the context of a person who is no administrator.

Promise: docs/persons.md, "A new, lost or stolen key". The control uses the administrator's context.
"""

from harness import IS_CONTROL, Organization, run_cli, run_comparison_case, run_json
from harness.scenarios.access_support import start_scim_server

USER_COUNT = 4
RENAME_COUNT = 7


def run_scenario():
    alpha = Organization("alpha")
    server, _ = start_scim_server(alpha)
    addresses = [f"user{index}@example.org" for index in range(USER_COUNT)]
    for address in addresses:
        first_name, *later_names = [*(f"former{index}.{address}" for index in range(RENAME_COUNT)), address]
        path = server.provision_user(first_name, f"id-{address}")
        for name in later_names:
            assert server.patch_user(path, userName=name).status == 200
        public_key = run_json("key", "generate", f"{address}.json")["public_key"]
        options = ["--public-key", public_key, "--output", f"{address}.bundle", "--root-key", alpha.root_key_path]
        run_cli("person", "rotate-key", address, *options, "-c", "alpha-admin" if IS_CONTROL else "alpha")
    names = [person["name"] for person in run_json("person", "list")["persons"]]
    return addresses, sorted(name for name in names if "@" in name)


run_comparison_case(run_scenario)
