"""Two offboardings' departures in one proposal leave their circle without an admin.

Promise: AUTH-15. Both admins sign with keys of the offboarding's scope. A proxy collects their events, which are then
sent in one request. The control sends only the first.
"""

from harness import IS_CONTROL, FaultProxy, create_organization, run_case, run_cli, run_json

ADMINISTRATOR = ["--credential", "alpha-admin.json"]
ACTIONS = "read", "record.put", "member.add", "member.set_role", "member.leave", "member.remove"


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    realm_id = run_json("realm", "create", "project")["realm"]
    path, proxy = f"{realm_id}/team", FaultProxy(node)
    run_cli("circle", "create", path)
    for name in ("first", "second"):
        run_cli("grant", "issue", name, "-o", f"{name}.json", "--action", ",".join(ACTIONS), *ADMINISTRATOR)
        run_cli("invite", name, path, "--role", "admin")
    run_cli("member", "set-role", path, "person", "writer")
    proxy.select_fault = lambda target, body: "delay_request" if target == "/v1/batch" else None
    events = []
    for name in ("first",) if IS_CONTROL else ("first", "second"):
        options = ["--credential", f"{name}.json", "--endpoint", proxy.url, "--retry-timeout", "1s"]
        run_cli("member", "leave", realm_id, *options, check=False)
        events.append(proxy.delayed_requests[-1][2][4:])
    status, _ = proxy.forward_request("POST", "/v1/batch", len(events).to_bytes(4, "little") + b"".join(events), {})
    assert status == 200, status
    roles = sorted(view["role"] for view in run_json("member", "list", path)["members"])
    return roles == ["admin", "writer"], f"the roles are {roles}"


run_case(run_scenario, "exactly one admin leaves")
