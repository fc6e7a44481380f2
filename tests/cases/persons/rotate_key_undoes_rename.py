"""`person rotate-key` keeps the name that a SCIM rename has given a linked person.

Promises: docs/access.md, "Change `userName`", and AUTH-15. After `replace-key` the hosting grant is the person's only
one. The new key copies its `name_hash`, which is that of the former address. The control renames before `replace-key`.
"""

from datetime import UTC, datetime

from harness import IS_CONTROL, Organization, create_realm, run_cli, run_comparison_case, run_json
from harness.scenarios.access_support import USER_NAME, start_scim_server

NEW_NAME = "dana.reed@example.org"


def run_scenario():
    alpha = Organization("alpha")
    server, _ = start_scim_server(alpha)
    path = server.provision_user(USER_NAME, "dana")
    if IS_CONTROL:
        assert server.patch_user(path, userName=NEW_NAME).status == 200
    server.stop_server()
    server.run_command("replace-key", "--stolen-since", datetime.now(UTC).isoformat())
    server.start_server()
    assert server.patch_user(path, userName=NEW_NAME).status == 200

    public_key = run_json("key", "generate", "dana.json")["public_key"]
    options = ["--public-key", public_key, "--output", "bundle.json", "--root-key", alpha.root_key_path]
    run_cli("person", "rotate-key", NEW_NAME, *options)
    realm = create_realm("project", "alpha")
    is_found = lambda name: run_cli("invite", name, realm, "-c", "alpha", check=False).returncode == 0
    return [NEW_NAME], list(filter(is_found, [USER_NAME, NEW_NAME]))


run_comparison_case(run_scenario)
