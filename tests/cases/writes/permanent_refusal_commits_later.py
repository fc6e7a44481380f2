"""An event commits after a refusal under rule V8, which api.md calls permanent.

An admin removes an owner. The first copy is delayed, which the script does by sending it last. The second copy gets
`insufficient_role`. The owner is then made a writer, and the first copy arrives. `--control` leaves that role unchanged.
"""

from harness import (
    IS_CONTROL,
    ContextSigner,
    create_organization,
    create_pending_realm,
    list_log_order,
    run_cli,
    run_comparison_case,
    run_json,
    submit_request,
)

MEMBER_REMOVE_ACTION, REFUSED_OUTCOME = bytes([6]), 1


def check_refusal():
    _, (beta,) = create_organization("alpha", worker_threads=None), create_organization("beta", worker_threads=None)
    realm, bob = create_pending_realm()
    carol = f"{'11' * 32}@alpha"
    run_cli("member", "add", realm, carol, "--role", "owner", "-c", "alpha")
    run_cli("member", "set-role", realm, bob, "admin", "-c", "alpha")
    alice = ContextSigner("alpha.json", "alpha", realm, run_json("post", realm, "hello", "-c", "alpha")["event_id"])
    admin = ContextSigner("beta.json", "beta", realm, run_json("post", realm, "hello", "-c", "beta")["event_id"])
    events = [admin.sign_event(MEMBER_REMOVE_ACTION + alice.identity[:32] + b"\x11" * 32)]
    outcome = submit_request(beta, events)
    assert outcome[4] == REFUSED_OUTCOME and b"needs role owner" in outcome, outcome
    if not IS_CONTROL:
        run_cli("member", "set-role", realm, carol, "writer", "-c", "alpha")
    submit_request(beta, events)
    return "0 copies in the log", f"{len(list_log_order(realm, 'alpha', events))} copies in the log"


run_comparison_case(check_refusal)
