"""A repeated `invite` reports "already a member" with status 0 while its event can still commit, and that undoes a later removal.

The first request is delayed. The retry gets `already_member`, which does not cover the delayed copy.
"""

from harness import IS_CONTROL, FaultProxy, create_organization, fail_first_batch, run_case, run_cli, run_json


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    run_cli("context", "use", "alpha")
    realm_id = run_json("realm", "create", "project")["realm"]
    run_cli("grant", "issue", "guest", "--credential", "alpha-admin.json", "-o", "guest.json")
    run_cli("invite", "guest", "project")
    proxy = FaultProxy(node, fail_first_batch(None if IS_CONTROL else "delay_request"))
    invitation = run_cli("invite", "guest", "project", "--endpoint", proxy.url, check=False)
    run_cli("member", "remove", "project", "guest")
    proxy.deliver_delayed_requests()
    can_read = run_cli("events", realm_id, "--credential", "guest.json", check=False).returncode == 0
    report = " ".join(invitation.stdout.split()[5:])
    return (
        invitation.returncode == 7 or not can_read,
        f"invite: exit status {invitation.returncode}, {report!r}; after the removal the guest can read: {can_read}",
    )


run_case(run_scenario, "`invite` exits with status 7, or the removed guest stays removed")
