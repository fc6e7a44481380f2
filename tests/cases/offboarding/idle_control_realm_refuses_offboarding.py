"""A SCIM offboarding ends the memberships, however long ago the organization's last grant or revocation was.

Promise: ACC-5. The access server is killed after it has answered a deactivation, and starts again 23.5 hours later. All
clocks are correct. In the control an unrelated grant precedes that start.
"""

import json

from harness import IS_CONTROL, Organization, run_case, run_cli, run_json, wait_until
from harness.clocks import build_faketime_environment, enable_faketime, set_clock_offset
from harness.scenarios.access_support import USER_NAME, start_scim_server

OFFSET = "+84600"


def run_scenario():
    alpha = Organization("alpha", prepare_node=enable_faketime)
    server, _ = start_scim_server(alpha)
    path, (leaver, _) = server.provision_user(USER_NAME, "dana"), server.log_in()
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    run_cli("invite", f"{leaver}@alpha", realm, "-c", "alpha")
    assert server.patch_user(path, active=False).status == 200
    server.stop_server()

    set_clock_offset(alpha.nodes[0], OFFSET)
    environment = build_faketime_environment(FAKETIME=OFFSET)
    run_later = lambda *arguments: run_cli("--json", *arguments, env=environment, check=False)
    is_member = lambda: (
        leaver in json.dumps(json.loads(run_later("member", "list", realm, "-c", "alpha").stdout)["members"])
    )
    wait_until(lambda: run_later("post", realm, "later", "-c", "alpha").returncode == 0, 30, "a post at the later time")
    assert is_member()
    if IS_CONTROL:
        run_later("grant", "issue", "unrelated", "-o", "unrelated.json", "-c", "alpha-admin").check_returncode()
    server.start_server(env=environment)
    count_failures = lambda: server.log_path.read_text().count("is unfinished and will be repeated")
    wait_until(lambda: not is_member() or count_failures() >= 2, 60, "the offboarding ends or fails twice")
    return not is_member(), server.read_last_log_line()


run_case(run_scenario, "the deactivated person is no member")
