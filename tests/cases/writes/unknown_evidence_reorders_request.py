"""A relayed request commits out of order if the relay lacks the bundle of an earlier event.

Two persons of alpha sign [first, second]. Beta's node refuses the first with `unknown_evidence` and relays the second.
The same request at alpha's node then commits the first behind it. With `--control` beta has both bundles.
"""

from harness import (
    IS_CONTROL,
    POST_ACTION,
    ContextSigner,
    create_organization,
    create_pending_realm,
    list_log_order,
    run_cli,
    run_comparison_case,
    run_json,
    submit_request,
)


def check_order():
    (alpha,), (beta,) = (
        create_organization("alpha", worker_threads=None),
        create_organization("beta", worker_threads=None),
    )
    realm, _ = create_pending_realm()
    endpoint = ("--endpoint", alpha.url)
    run_cli("grant", "issue", "carol", "--credential", "alpha-admin.json", "-o", "carol.json", *endpoint)
    run_cli("context", "add", "carol", "--credential", "carol.json", *endpoint)
    run_cli("invite", run_cli("whoami", "-c", "carol").stdout.splitlines()[0], realm, "-c", "alpha")
    first_realm = realm if IS_CONTROL else run_json("realm", "create", "local", "-c", "carol")["realm"]
    carol = ContextSigner(
        "carol.json", "carol", first_realm, run_json("post", first_realm, "hello", "-c", "carol")["event_id"]
    )
    carol.realm = realm
    alice = ContextSigner("alpha.json", "alpha", realm, run_json("post", realm, "hello", "-c", "alpha")["event_id"])
    run_cli("post", realm, "hello", "-c", "beta")
    events = [carol.sign_event(POST_ACTION, b"first"), alice.sign_event(POST_ACTION, b"second")]
    for node in (beta, alpha):
        submit_request(node, events)
    return "log order [0, 1]", f"log order {list_log_order(realm, 'alpha', events)}"


run_comparison_case(check_order)
