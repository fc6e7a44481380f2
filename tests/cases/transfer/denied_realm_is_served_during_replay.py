"""A node must serve nothing of a refused realm while it replays the log past the denied station.

gamma denies alpha, which then redacts a message, removes dave, and transfers the realm to beta. During gamma's replay
dave must not read the message. In the control the realm stays at alpha.
"""

from harness import (
    IS_CONTROL,
    Organization,
    ThrottledLink,
    create_realm,
    post_filler,
    read_body_status,
    retry_cli,
    run_cli,
    run_comparison_case,
    run_json,
    transfer_realm,
    wait_for_head,
    wait_until,
)

MARKER = "redacted text"


def run_scenario():
    link = ThrottledLink("network")
    alpha, beta, gamma = (Organization(name, prepare_node=link.add_node) for name in ("alpha", "beta", "gamma"))
    (member,) = gamma.nodes
    dave = gamma.add_person("dave")
    realm = create_realm("project", "alpha", "beta", "gamma", "dave")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_for_head(realm, alpha.nodes[0], member)
    denied_station = run_json("realm", "show", realm, "-c", "alpha")["head"]["station"]
    member.restart_server(f'[federation.mirror_policy]\ndenied_stations = ["{denied_station}"]\n')
    assert read_body_status(realm, event_id, "dave") == "forbidden"
    member.stop_server()

    post_filler(realm, "alpha", 6 << 20)
    run_cli("message", "redact", realm, event_id, "-c", "alpha")
    run_cli("member", "remove", realm, dave, "-c", "alpha")
    if not IS_CONTROL:
        transfer_realm(realm, beta.nodes[0], "alpha")
        retry_cli("post", realm, "after the transfer", "-c", "beta")
    link.bytes_per_second = 1 << 20
    member.start_server()

    outputs = []

    def has_final_refusal():
        result = run_cli("events", realm, "--id", event_id, "-c", "dave", "--retry-timeout", "1s", check=False)
        outputs.append(result.stdout)
        return ("forbidden" if IS_CONTROL else "not_realm_member") in result.stderr

    wait_until(has_final_refusal, 90, "gamma refuses dave")
    return "0 reads with the text", f"{sum(MARKER in output for output in outputs)} reads with the text"


run_comparison_case(run_scenario)
