"""`invite` adds nothing if one of its branches gets content while the command runs.

Promise: CLI-5. The guest is in the realm, and is invited below each of two sibling circles. A proxy delays the batch until
a post in one of the two is confirmed, so that once the other branch follows the refusal. The control posts first.
"""

import functools

from harness import IS_CONTROL, FaultProxy, Organization, create_realm, run_cli, run_comparison_case, run_json

BRANCHES = ["left", "right"]


def invite_during_post(alpha, realm, branch):
    create_realm(realm, "alpha", "guest")
    paths = [f"{realm}/{name}{suffix}" for suffix in ("", "/vendor") for name in BRANCHES]
    for path in paths:
        run_cli("circle", "create", path, "-c", "alpha")
    post_once = functools.cache(lambda: run_cli("post", f"{realm}/{branch}", "INTERNAL", "-c", "alpha"))

    def select_fault(path, body):
        if path.startswith("/v1/batch"):
            post_once()

    if IS_CONTROL:
        post_once()
    proxy = FaultProxy(alpha.nodes[0], select_fault)
    invitation = run_cli("invite", "guest", *paths[2:], "-c", "alpha", "--endpoint", proxy.url, check=False)
    return invitation.returncode, [len(run_json("member", "list", path, "-c", "alpha")["members"]) for path in paths]


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("guest")
    return [(2, [1] * 4)] * 2, [invite_during_post(alpha, f"project-{branch}", branch) for branch in BRANCHES]


run_comparison_case(run_scenario)
