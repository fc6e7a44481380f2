"""A delayed copy of a confirmed `person share-name` or `person label` request undoes a later change.

These requests have no nonce or version, and the clients retry them as if they were idempotent.
"""

from harness import (
    IS_CONTROL,
    FaultProxy,
    create_organization,
    create_shared_realm,
    get_person_reference,
    run_case,
    run_cli,
    run_json,
)


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    create_organization("beta", worker_threads=None)
    create_shared_realm("project")
    run_cli("context", "use", "alpha")
    guest, pending_paths = get_person_reference("beta"), set() if IS_CONTROL else {"/v1/display-names", "/v1/labels"}

    def select_fault(path, body):
        path = path.partition("?")[0]
        if body and path in pending_paths:
            pending_paths.remove(path)
            return "delay_request"

    proxy = FaultProxy(node, select_fault)
    for text in ("old", "new"):
        run_cli("person", "share-name", "project", text, "--endpoint", proxy.url)
        run_cli("person", "label", guest, text, "--endpoint", proxy.url)
    if pending_paths:
        raise RuntimeError(f"no request for {pending_paths} was delayed")
    proxy.deliver_delayed_requests()
    members = {
        view["member"]["organization_name"]: view["member"] for view in run_json("member", "list", "project")["members"]
    }
    names = members["alpha"]["display_name"], members["beta"]["person_name"]
    return names == ("new", "new"), "display name {!r}, label {!r}".format(*names)


run_case(run_scenario, "after the commands for 'old' and then 'new' have all succeeded, both names are 'new'")
