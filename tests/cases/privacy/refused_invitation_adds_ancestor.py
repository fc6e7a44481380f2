"""`invite` adds nothing if an unlisted circle above gets content while the command runs.

Promise: CLI-5. A proxy delays the invitation's batch until a post in the middle one of three circles is confirmed. The
control posts first.
"""

import functools

from harness import IS_CONTROL, FaultProxy, Organization, create_realm, run_cli, run_comparison_case, run_json


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("guest")
    realm = create_realm("project", "alpha")
    for path in "project/team", "project/team/vendor":
        run_cli("circle", "create", path, "-c", "alpha")
    post_once = functools.cache(lambda: run_cli("post", "project/team", "INTERNAL", "-c", "alpha"))

    def select_fault(path, body):
        if path.startswith("/v1/batch"):
            post_once()

    if IS_CONTROL:
        post_once()
    proxy = FaultProxy(alpha.nodes[0], select_fault)
    invitation = run_cli("invite", "guest", "project/team/vendor", "-c", "alpha", "--endpoint", proxy.url, check=False)
    member_count = len(run_json("member", "list", realm, "-c", "alpha")["members"])
    return (2, 1), (invitation.returncode, member_count)


run_comparison_case(run_scenario)
