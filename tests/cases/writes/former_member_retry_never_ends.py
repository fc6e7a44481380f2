"""After a transfer, a former member's retry of a committed event is answered `unknown` for ever.

Beta's person posts and is removed, and the realm moves from alpha to gamma. Every organization is up, and all settings are
defaults. `--control` leaves out the transfer.
"""

import time

from harness import (
    IS_CONTROL,
    POST_ACTION,
    ContextSigner,
    create_organization,
    create_pending_realm,
    run_cli,
    run_comparison_case,
    run_json,
    submit_request,
    wait_until,
)

RETRY_SECONDS = 65
OUTCOME_NAMES = ["committed", "refused", "expired", "unknown"]


def check_retry():
    _, (beta,), (gamma,) = (create_organization(name, worker_threads=None) for name in ("alpha", "beta", "gamma"))
    realm, bob = create_pending_realm()
    identity = run_json("whoami", "-c", "gamma")["identity"]
    carol = f"{identity['person']}@gamma" if isinstance(identity, dict) else identity
    wait_until(
        lambda: run_cli("invite", carol, realm, "-c", "alpha", check=False).returncode == 0,
        30,
        "alpha knows gamma",
        interval_seconds=0.1,
    )
    wait_until(
        lambda: run_cli("events", realm, "-c", "gamma", check=False).returncode == 0,
        30,
        "gamma serves the realm",
        interval_seconds=0.1,
    )
    signer = ContextSigner("beta.json", "beta", realm, run_json("post", realm, "hello", "-c", "beta")["event_id"])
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


run_comparison_case(check_retry)
