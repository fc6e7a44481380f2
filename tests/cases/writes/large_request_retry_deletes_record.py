"""Repeating a request of over 4 MiB deletes the record that it has written.

The request, well below the limit of 8 MiB, is [4 posts of 1 MiB, record.delete k, record.put k with a value of 1 MiB]. The first
attempt refuses the delete with `unknown_record` and commits the put. The client repeats the request, as after a lost response.
One signer, one node, no fault. `--control` uses bodies of 100 KiB.
"""

import struct

from harness import (
    IS_CONTROL,
    POST_ACTION,
    ContextSigner,
    compute_hash,
    create_organization,
    list_log_order,
    read_root_secret,
    run_cli,
    run_comparison_case,
    run_json,
    submit_request,
)

POST_COUNT = 4
BODY_BYTES = 100 << 10 if IS_CONTROL else (1 << 20) - 2048


def encode_bytes(data):
    return struct.pack("<I", len(data)) + data


def check_retry():
    (node,) = create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project", "-c", "alpha")
    realm = run_json("realm", "show", "project", "-c", "alpha")["id"]
    signer = ContextSigner("alpha.json", "alpha", realm, run_json("post", realm, "hello", "-c", "alpha")["event_id"])
    key = compute_hash(0x23, read_root_secret(node, signer) + encode_bytes(b"k"))
    events = [signer.sign_event(POST_ACTION, b"x" * BODY_BYTES) for _ in range(POST_COUNT)]
    events.append(signer.sign_event(bytes([14]) + key + b"\0\0", encode_bytes(b"k") + encode_bytes(b"")))
    events.append(
        signer.sign_event(bytes([13]) + key + b"\0\0\0", encode_bytes(b"k") + encode_bytes(b"v" * BODY_BYTES))
    )

    def describe_state():
        exists = run_cli("record", "get", realm, "k", "-c", "alpha", check=False).returncode == 0
        return f"log order {list_log_order(realm, 'alpha', events)}, record {'exists' if exists else 'is absent'}"

    submit_request(node, events)
    expected = describe_state()
    submit_request(node, events)
    return expected, describe_state()


run_comparison_case(check_retry)
