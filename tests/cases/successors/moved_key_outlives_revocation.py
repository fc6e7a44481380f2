"""`grant revoke --single-grant` must end an agent's key, also after `grant move` has given that key a second grant.

AUTH-3 and docs/cli.md: "`--single-grant` ends one key, such as a leaked one". The person revokes the grant of the leaked
credential file, and the key's holder posts with the bundle from before the move. The control moves no grant.
"""

import shutil

from harness import IS_CONTROL, create_realm, run_cli, run_comparison_case, run_json
from harness.scenarios.lost_station import Project, read_error_code


def run_scenario():
    project = Project()
    create_realm("other", "gamma")
    run_cli("key", "generate", "agent.json")
    public_key = run_json("key", "show", "agent.json")["public_key"]
    scope = ("--realm", "project", "--realm", "other", "-c", "gamma")
    run_cli("grant", "issue", "agent", "--output", "agent.bundle", "--public-key", public_key, *scope)
    run_cli("key", "install", "agent.json", "agent.bundle")
    shutil.copy("agent.json", "leaked.json")
    project.stop_station()
    project.continue_realm()
    run_cli("realm", "accept", "project", "-c", "gamma")
    if not IS_CONTROL:
        run_cli("grant", "move", "project", "--output-directory", "bundles", "-c", "gamma")
        run_cli("key", "install", "agent.json", f"bundles/{public_key}.bundle")

    grant_id = run_json("whoami", "--credential", "agent.json", "-c", "gamma")["grant_id"]
    run_cli("grant", "revoke", grant_id, "--single-grant", "-c", "gamma")
    is_refused = lambda path: read_error_code("post", "other", "late", "--credential", path, "-c", "gamma") is not None
    return {"agent.json": True, "leaked.json": True}, {path: is_refused(path) for path in ("agent.json", "leaked.json")}


run_comparison_case(run_scenario)
