"""A new member must mirror a realm whose first or intermediate station it denies, and no realm that it still governs.

gamma has one node, so only the present station can tell it about the transfers. The denied alpha is down. The control denies nothing.
"""

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    invite_person,
    read_body_status,
    retry_cli,
    run_cli,
    run_comparison_case,
    run_json,
    transfer_realm,
    wait_until,
)


def run_scenario():
    alpha, beta, gamma = map(Organization, ["alpha", "beta", "gamma"])
    (former,), (present,), (member,) = alpha.nodes, beta.nodes, gamma.nodes
    realms = [create_realm("first", "alpha"), create_realm("intermediate", "beta", "alpha")]
    denied_station = run_json("realm", "show", realms[0], "-c", "alpha")["head"]["station"]
    member.restart_server("" if IS_CONTROL else f'[federation.mirror_policy]\ndenied_stations = ["{denied_station}"]\n')
    invite_person("beta", "first", "alpha", "--role", "owner")
    transfer_realm(realms[1], former, "beta")
    for realm in realms:
        run_cli("post", realm, "--lines", "--file", "-", "-c", "alpha", input=("f" * 16384 + "\n") * 192)
        transfer_realm(realm, present, "beta")
        retry_cli("post", realm, "after the transfer", "-c", "beta")
    governed_realm = create_realm("governed", "alpha", "beta")
    run_cli("invite", gamma.person_reference, governed_realm, "-c", "alpha")
    is_refused = lambda: "forbidden" in run_cli("events", governed_realm, "-c", "gamma", check=False).stderr
    wait_until(lambda: IS_CONTROL or is_refused(), 30, "gamma refuses alpha's realm")
    alpha.stop_servers()

    event_ids = []
    for realm in realms:
        run_cli("invite", gamma.person_reference, realm, "-c", "beta")
        event_ids.append(run_json("post", realm, "latest", "-c", "beta")["event_id"])
    read_statuses = lambda: [read_body_status(*pair, "gamma") for pair in zip(realms, event_ids, strict=True)]
    wait_until(lambda: read_statuses() == ["available"] * 2, 30)
    has_copy = member.get_operator_json(f"/realms/{governed_realm}/head") is not None
    return (["available"] * 2, True), (read_statuses(), IS_CONTROL or (is_refused() and not has_copy))


run_comparison_case(run_scenario)
