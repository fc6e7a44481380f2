"""A request with events of two organizations' signers commits out of order, without any fault.

The request [post by beta's person, post by alpha's person] goes to alpha's node, which relays the first event to beta for
its admission and orders the second at once. `--control` has alpha's person sign both.
"""

from harness import (
    IS_CONTROL,
    POST_ACTION,
    ContextSigner,
    create_organization,
    create_pending_realm,
    list_log_order,
    run_comparison_case,
    run_json,
    submit_request,
)


def check_order():
    (alpha,), _ = create_organization("alpha", worker_threads=None), create_organization("beta", worker_threads=None)
    realm, _ = create_pending_realm()
    alice, bob = (
        ContextSigner(f"{name}.json", name, realm, run_json("post", realm, "hello", "-c", name)["event_id"])
        for name in ("alpha", "beta")
    )
    orders = []
    for _ in range(5):
        events = [
            (alice if IS_CONTROL else bob).sign_event(POST_ACTION, b"first"),
            alice.sign_event(POST_ACTION, b"second"),
        ]
        submit_request(alpha, events)
        orders.append(list_log_order(realm, "alpha", events))
    return f"log orders {[[0, 1]] * 5}", f"log orders {orders}"


run_comparison_case(check_order)
