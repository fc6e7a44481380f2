"""A redaction that names the wrong circle gets a receipt and leaves the post readable.

The first redaction follows an edit that names the same wrong circle. The second commits before its post.
`--control` names the right circle.
"""

from harness import (
    IS_CONTROL,
    POST_ACTION,
    ContextSigner,
    create_organization,
    create_realm,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    run_python_client,
    submit_request,
)

CLIENT_SOURCE = """
    import asyncio, sys
    import realmlog

    async def main():
        path, identity, post, *action_types = sys.argv[1:]
        async with realmlog.connect("alpha") as client:
            circle = await client.open_circle(path)
            reference = {"author": {"organization": identity[:64], "person": identity[64:]}, "post": post}
            for action_type in action_types:
                try:
                    await circle.send_action({"type": action_type, **reference}, "edit" if action_type == "message.edit" else None)
                    outcome = "committed"
                except realmlog.RealmlogError as error:
                    outcome = error.code
            print(outcome)

    asyncio.run(main())
"""


def run_scenario():
    (node,) = create_organization("alpha")
    realm = create_realm("project", "alpha")
    run_cli("circle", "create", "project/other")
    post_id = run_json("post", realm, "confidential")["event_id"]
    signer = ContextSigner("alpha.json", "alpha", realm, post_id)
    arguments = ["project" if IS_CONTROL else "project/other", signer.identity.hex()]
    outcome = run_python_client(CLIENT_SOURCE, *arguments, post_id, "message.edit", "message.redact")
    results = {"after an edit": (outcome, read_body_status(realm, post_id, "alpha"))}

    late_post = signer.sign_event(POST_ACTION, b"confidential")
    outcome = run_python_client(CLIENT_SOURCE, *arguments, late_post[0], "message.redact")
    submit_request(node, [late_post])
    results["before the post"] = (outcome, read_body_status(realm, late_post[0], "alpha"))
    return (
        "committed",
        "available",
    ) not in results.values(), f"the redaction's outcome and the post's body_status: {results}"


run_case(run_scenario, "a redaction with a receipt hides the post; otherwise it or the post is refused")
