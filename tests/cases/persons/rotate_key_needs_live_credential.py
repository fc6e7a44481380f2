"""The holder of the root key adds a key to their own person, although the credential of their context has expired.

Promise: docs/persons.md, "A new, lost or stolen key": `--previous-bundle` serves a person who has no live grant. In the
control the context has an administrator's live credential.
"""

from harness import IS_CONTROL, Organization, run_cli, run_comparison_case, run_json, wait_until
from harness.scenarios.reports_support import is_credential_live


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("dana", "--lifetime", "1h")
    person = run_json("whoami", "-c", "dana")["chain"][-1]["grant"]["person"]

    def rotate_key(name, *options):
        public_key = run_json("key", "generate", f"{name}.json")["public_key"]
        options = ["--public-key", public_key, "--output", f"{name}.bundle", *options]
        result = run_cli("person", "rotate-key", person, *options, "--root-key", alpha.root_key_path, check=False)
        if result.returncode == 0:
            run_cli("key", "install", f"{name}.json", f"{name}.bundle")
        return result.stderr if result.returncode else ""

    assert not rotate_key("short", "--lifetime", "3s", "-c", "alpha-admin")
    assert wait_until(lambda: not is_credential_live("short.json"), 60)
    options = ["--previous-bundle", "short.json", "--keep-old-keys", "--lifetime", "1h", "-c", "alpha-admin"]
    error = rotate_key("new", *options, *([] if IS_CONTROL else ["--credential", "short.json"]))
    return True, error or is_credential_live("new.json")


run_comparison_case(run_scenario)
