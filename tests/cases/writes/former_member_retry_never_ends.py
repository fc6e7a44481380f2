"""After a transfer, a former member's retry of a committed event is answered `unknown` for ever.

Beta's person posts and is removed, and the realm moves from alpha to gamma. Every organization is up, and all settings are
defaults. `--control` leaves out the transfer.
"""

import time

from harness.variants.history import (
    IS_CONTROL,
    create_organization,
    create_shared_realm,
    run_case,
    run_cli,
    run_json,
    wait_until,
)
from harness.wire import POST_ACTION, Signer, submit_request

RETRY_SECONDS = 65
OUTCOME_NAMES = ["committed", "refused", "expired", "unknown"]


def check_retry():
    _, (beta,), (gamma,) = map(create_organization, ("alpha", "beta", "gamma"))
    realm, bob = create_shared_realm()
    identity = run_json("whoami", "-c", "gamma")["identity"]
    carol = f"{identity['person']}@gamma" if isinstance(identity, dict) else identity
    wait_until(
        lambda: run_cli("invite", carol, realm, "-c", "alpha", check=False).returncode == 0, 30, "alpha knows gamma"
    )
    wait_until(
        lambda: run_cli("events", realm, "-c", "gamma", check=False).returncode == 0, 30, "gamma serves the realm"
    )
    signer = Signer("beta.json", "beta", realm, run_json("post", realm, "hello", "-c", "beta")["event_id"])
    events = [signer.sign_event(POST_ACTION, b"content")]
    expected = OUTCOME_NAMES[submit_request(beta, events)[4]]
    run_cli("member", "remove", realm, bob, "-c", "alpha")
    if not IS_CONTROL:
        gamma.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
        run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    run_cli("post", realm, "a later post", "-c", "alpha")
    time.sleep(3)
    deadline = time.monotonic() + RETRY_SECONDS
    while OUTCOME_NAMES[(response := submit_request(beta, events))[4]] == "unknown" and time.monotonic() < deadline:
        time.sleep(1)
    return expected, OUTCOME_NAMES[response[4]] + (f": {response[10:].decode()}" if response[4] else "")


run_case(check_retry)
