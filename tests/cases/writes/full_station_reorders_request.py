"""A full station commits a forwarded request's erasure ahead of the post before it (docs/storage.md, "Full disk").

Beta's person sends the request [message.post, message.redact] to beta's node while alpha, the station, is full, and repeats
it once there is space. `reserved_disk_bytes` makes the station full. `--control` sends it as alpha's person to alpha's node.
"""

import time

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


def restart_node(node, configuration):
    node.stop_server()
    (node.directory / "node.toml").write_text(configuration)
    node.start_server()
    time.sleep(5)


def check_order():
    (alpha,), (beta,) = (
        create_organization("alpha", worker_threads=None),
        create_organization("beta", worker_threads=None),
    )
    realm, _ = create_pending_realm()
    context, node = ("alpha", alpha) if IS_CONTROL else ("beta", beta)
    post_id = run_json("post", realm, "earlier post", "-c", context)["event_id"]
    signer = ContextSigner(f"{context}.json", context, realm, post_id)
    events = [
        signer.sign_event(POST_ACTION, b"replacement"),
        signer.sign_event(bytes([12]) + signer.identity + bytes.fromhex(post_id)),
    ]
    configuration = (alpha.directory / "node.toml").read_text()
    restart_node(alpha, configuration + f"[storage]\nreserved_disk_bytes = {1 << 50}\n")
    submit_request(node, events)
    print(f"committed at the full station: {list_log_order(realm, 'alpha', events)}")
    restart_node(alpha, configuration)
    submit_request(node, events)
    return "log order [0, 1]", f"log order {list_log_order(realm, 'alpha', events)}"


run_comparison_case(check_order)
