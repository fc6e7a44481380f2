"""An event commits after a refusal under rule V8, which api.md calls permanent.

An admin removes an owner. The first copy is delayed, which the script does by sending it last. The second copy gets
`insufficient_role`. The owner is then made a writer, and the first copy arrives. `--control` leaves that role unchanged.
"""

from harness.variants.history import IS_CONTROL, create_organization, create_shared_realm, run_case, run_cli, run_json
from harness.wire import Signer, list_log_order, submit_request

MEMBER_REMOVE_ACTION, REFUSED_OUTCOME = bytes([6]), 1


def check_refusal():
    _, (beta,) = create_organization("alpha"), create_organization("beta")
    realm, bob = create_shared_realm()
    carol = f"{'11' * 32}@alpha"
    run_cli("member", "add", realm, carol, "--role", "owner", "-c", "alpha")
    run_cli("member", "set-role", realm, bob, "admin", "-c", "alpha")
    alice = Signer("alpha.json", "alpha", realm, run_json("post", realm, "hello", "-c", "alpha")["event_id"])
    admin = Signer("beta.json", "beta", realm, run_json("post", realm, "hello", "-c", "beta")["event_id"])
    events = [admin.sign_event(MEMBER_REMOVE_ACTION + alice.identity[:32] + b"\x11" * 32)]
    outcome = submit_request(beta, events)
    assert outcome[4] == REFUSED_OUTCOME and b"needs role owner" in outcome, outcome
    if not IS_CONTROL:
        run_cli("member", "set-role", realm, carol, "writer", "-c", "alpha")
    submit_request(beta, events)
    return "0 copies in the log", f"{len(list_log_order(realm, 'alpha', events))} copies in the log"


run_case(check_refusal)
