"""A redaction of an edit's event id gets a receipt and erases nothing, unless the edit has committed before.

docs/storage.md: "The station refuses any other redaction with `invalid_request`". `--control` waits for the edit.
"""

from harness import (
    IS_CONTROL,
    ContextSigner,
    create_organization,
    list_log_order,
    run_comparison_case,
    run_json,
    submit_request,
)

EDIT_ACTION, REDACT_ACTION = bytes([11]), bytes([12])


def check_redaction():
    (node,) = create_organization("alpha", worker_threads=None)
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    post_id = run_json("post", realm, "hello", "-c", "alpha")["event_id"]
    signer = ContextSigner("alpha.json", "alpha", realm, post_id)
    expected = "the redaction is refused or takes effect"
    for is_redaction_first in (False, True):
        content = f"confidential {is_redaction_first}".encode()
        edit = signer.sign_event(EDIT_ACTION + signer.identity + bytes.fromhex(post_id), content)
        redaction = signer.sign_event(REDACT_ACTION + signer.identity + bytes.fromhex(edit[0]))
        requests = [[redaction], [edit]] if is_redaction_first else [[edit, redaction]]
        for events in [[edit], [redaction]] if IS_CONTROL else requests:
            submit_request(node, events)
        committed = list_log_order(realm, "alpha", [edit, redaction])
        assert committed, "neither event has committed"
        if len(committed) == 2:
            status = run_json("events", realm, "--id", edit[0], "-c", "alpha")["event"]["body_status"]
            if status != "redacted":
                return expected, f"both have committed in the order {committed}, and the body is {status}"
    return expected, expected


run_comparison_case(check_redaction)
