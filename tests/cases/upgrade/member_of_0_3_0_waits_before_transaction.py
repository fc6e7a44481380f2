"""A member of 0.3.0 blocks a realm's first transaction. One that joins later gets none, and catches up after its upgrade.

beta runs 0.3.0. With `--control` it runs this version.
"""

import time

from harness import (
    BINARY,
    BINARY_0_3_0,
    IS_CONTROL,
    create_organization,
    create_realm,
    get_person_reference,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_for_head,
    wait_until,
)


def run_scenario():
    (station,), (current,) = create_organization("alpha"), create_organization("delta")
    (old,) = create_organization("beta", binary=BINARY if IS_CONTROL else BINARY_0_3_0)
    realm, mixed_realm = create_realm("project", "alpha", "delta"), create_realm("mixed", "alpha", "beta")
    wait_for_head(mixed_realm, station, old)
    first_post = ["post", mixed_realm, "once", "--idempotency-key", "key", "-c", "alpha"]
    result = run_cli(*first_post, check=False)
    assert IS_CONTROL or ("upgrade_required" in result.stderr and "beta" in result.stderr), summarize_result(result)

    retry_cli("post", realm, "once", "--idempotency-key", "key", "-c", "delta")
    retry_cli("invite", get_person_reference("beta"), realm, "-c", "alpha")
    run_cli("post", realm, "after the invitation", "--idempotency-key", "other", "-c", "alpha")
    wait_for_head(realm, station, current)
    if not IS_CONTROL:
        assert wait_until(
            lambda: "beta gets no commits" in station.run_command("doctor", check=False).stdout, 30, "doctor"
        )
        # A restart makes it pull the history, from the station and from the members.
        old.restart_server()
        old.wait_until_ready()
        time.sleep(4)
        retry_cli("post", mixed_realm, "unaffected", "-c", "beta")
        wait_for_head(mixed_realm, station, old)
        assert "malformed" not in old.read_log(), "beta has got a frame that it cannot decode"
        old.binary = BINARY
        old.restart_server()
        old.wait_until_ready()
    wait_for_head(realm, station, old)
    retry_cli(*first_post)
    wait_for_head(mixed_realm, station, old)
    events = run_json("events", realm, "--action", "message.post", "-c", "beta")["events"]
    return [event["transaction"]["count"] for event in events[1:]] == [1, 1], str(events)


run_case(run_scenario, "the member gets no malformed frame, and both transactions after its upgrade")
