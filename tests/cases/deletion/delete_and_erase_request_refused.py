"""The request [record.delete k, redaction of k's value] deletes the record and refuses the redaction.

The refusal says that the value is current, although the request has deleted it first. The value stays readable in the log.
One signer, one node, no fault. `--control` sends the two events in separate requests.
"""

import struct

from harness import (
    IS_CONTROL,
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


def encode_bytes(data):
    return struct.pack("<I", len(data)) + data


def check_erasure():
    (node,) = create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project", "-c", "alpha")
    realm = run_json("realm", "show", "project", "-c", "alpha")["id"]
    put_id = run_json("record", "put", realm, "k", "value", "-c", "alpha")["event_id"]
    signer = ContextSigner("alpha.json", "alpha", realm, put_id)
    key = compute_hash(0x23, read_root_secret(node, signer) + encode_bytes(b"k"))
    events = [
        signer.sign_event(bytes([14]) + key + b"\0\0", encode_bytes(b"k") + encode_bytes(b"")),
        signer.sign_event(bytes([12]) + signer.identity + bytes.fromhex(put_id)),
    ]
    for request in [[event] for event in events] if IS_CONTROL else [events]:
        submit_request(node, request)
    status = run_json("events", realm, "--id", put_id, "-c", "alpha")["event"]["body_status"]
    return "log order [0, 1], value redacted", f"log order {list_log_order(realm, 'alpha', events)}, value {status}"


run_comparison_case(check_erasure)
