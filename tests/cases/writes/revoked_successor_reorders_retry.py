"""A repeated request commits its first event after its second one, if the second's signer was revoked in between.

The request is [member.add by the owner, post by the owner's agent]. The first attempt refuses the `member.add` with
`already_member` and commits the post. The member is then removed and the agent revoked. The repeated request adds the
removed member again, behind the post. `--control` leaves out the revocation, and the repeated `member.add` is refused.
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
    (alpha,), _ = create_organization("alpha", worker_threads=None), create_organization("beta", worker_threads=None)
    realm, member = create_pending_realm()
    run_cli("grant", "issue", "worker", "-o", "agent.json", "-c", "alpha")
    run_cli("context", "add", "agent", "--credential", "agent.json", "--endpoint", alpha.url)
    alice, agent, bob = (
        ContextSigner(f"{name}.json", name, realm, run_json("post", realm, "hello", "-c", name)["event_id"])
        for name in ("alpha", "agent", "beta")
    )
    events = [alice.sign_event(bytes([4]) + bob.identity + bytes([1])), agent.sign_event(POST_ACTION, b"second")]
    submit_request(alpha, events)
    print(f"log order after the first attempt: {list_log_order(realm, 'alpha', events)}")
    run_cli("member", "remove", realm, member, "-c", "alpha")
    if not IS_CONTROL:
        run_cli("grant", "revoke", "worker", "-c", "alpha")
    submit_request(alpha, events)
    return "log order [1]", f"log order {list_log_order(realm, 'alpha', events)}"


run_comparison_case(check_order)
