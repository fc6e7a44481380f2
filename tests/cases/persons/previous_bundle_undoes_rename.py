"""A key that is added from a bundle with a former name must not make the next `person rotate-key` undo a SCIM rename.

Promise: docs/persons.md, "A new, lost or stolen key". The control adds that key without `--previous-bundle`.
"""

from harness import IS_CONTROL, Organization, run_cli, run_comparison_case, run_json
from harness.scenarios.access_support import USER_NAME, start_scim_server

NEW_NAME = "dana.reed@example.org"


def list_users():
    return [person for person in run_json("person", "list")["persons"] if "@" in person["name"]]


def run_scenario():
    alpha = Organization("alpha")
    server, _ = start_scim_server(alpha)
    path = server.provision_user(USER_NAME, "dana")
    person_id = list_users()[0]["identity"].split("@")[0]

    def rotate_key(label, *options):
        public_key = run_json("key", "generate", f"{label}.json")["public_key"]
        key_options = ["--public-key", public_key, "--output", f"{label}.bundle", "--root-key", alpha.root_key_path]
        run_cli("person", "rotate-key", person_id, *key_options, *options)

    rotate_key("first", "--keep-old-keys")
    assert server.patch_user(path, userName=NEW_NAME).status == 200
    rotate_key("second", "--keep-old-keys", *([] if IS_CONTROL else ["--previous-bundle", "first.bundle"]))
    rotate_key("third")
    return [NEW_NAME], [user["name"] for user in list_users()]


run_comparison_case(run_scenario)
