"""A request that reaches a realm's new station during the takeover commits out of order, and leaves an old record value.

Each request is [put k = "first", put k = "second", redaction of the first put, put k = "last"], and is sent once. The station
orders the redaction and the last put in a second proposal. If the realm's import is applied between the two proposals, only the
second one commits, and the first two puts follow in an internal retry. All four events get a receipt, and k is "second".
There is no fault. The link delay widens the race. `--control` leaves the redaction out of the requests.
"""

import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    IS_CONTROL,
    ContextSigner,
    DelayedLink,
    compute_hash,
    create_organization,
    create_pending_realm,
    read_root_secret,
    run_cli,
    run_comparison_case,
    run_json,
    submit_request,
    wait_until,
)

MAX_ROUND_COUNT, REQUEST_COUNT, REQUEST_INTERVAL_SECONDS = 3, 60, 0.015


def encode_bytes(data):
    return struct.pack("<I", len(data)) + data


def sign_event(signer, head, action, content=None):
    """Like `ContextSigner.sign_event`, on the basis `head`."""
    body = None if content is None else os.urandom(16) + encode_bytes(content)
    event = bytes.fromhex(signer.realm) * 2 + signer.evidence_id + struct.pack("<Q", head["commit_number"])
    event += bytes.fromhex(head["state_digest"]) + os.urandom(8) + b"\0" + action
    event += b"\1" + compute_hash(0x21, body) + struct.pack("<I", len(content)) if body else b"\0"
    event_id = compute_hash(0x20, event)
    return event_id.hex(), event + signer.key.sign(event_id) + (b"\1" + body if body else b"\0")


def sign_request(signer, head, secret, key):
    action = bytes([13]) + compute_hash(0x23, secret + encode_bytes(key)) + b"\0\0\0"
    events = [
        sign_event(signer, head, action, encode_bytes(key) + encode_bytes(value))
        for value in (b"first", b"second", b"last")
    ]
    if not IS_CONTROL:
        events.insert(2, sign_event(signer, head, bytes([12]) + signer.identity + bytes.fromhex(events[0][0])))
    return events


def list_reordered_requests(alpha, beta, realm):
    """Transfer `realm` from `alpha` to `beta` during the requests. Describe those whose log order differs."""
    signer = ContextSigner("alpha.json", "alpha", realm, run_json("post", realm, "hello", "-c", "alpha")["event_id"])
    # Without a copy, the new station must fetch this circle's body first, so that the requests reach it before the import.
    run_cli("circle", "create", f"{realm}/private", "-c", "alpha")
    head, secret = run_json("realm", "show", realm, "-c", "alpha")["head"], read_root_secret(alpha, signer)
    requests = [sign_request(signer, head, secret, b"k%d" % index) for index in range(REQUEST_COUNT)]
    beta.run_command("station", "accept-transfer", realm, "--output", f"{realm}.json")
    run_cli("realm", "transfer", f"{realm}.json", "-c", "alpha")
    with ThreadPoolExecutor(REQUEST_COUNT) as pool:
        futures = []
        for request in requests:
            futures.append(pool.submit(submit_request, alpha, request))
            time.sleep(REQUEST_INTERVAL_SECONDS)
        for future in futures:
            future.result()
    run_cli("post", realm, "end", "-c", "beta")
    cursors = {event["event_id"]: event["cursor"] for event in run_json("events", realm, "-c", "beta")["events"]}
    if not any(request[-1][0] in cursors for request in requests):
        raise RuntimeError("no request has committed")
    reordered = []
    for index, request in enumerate(requests):
        positions = [cursors[event_id] for event_id, _ in request if event_id in cursors]
        if positions != sorted(positions, key=lambda cursor: list(map(int, cursor.split(".")))):
            value = run_cli("record", "get", realm, f"k{index}", "-c", "beta").stdout
            reordered.append(f"positions {positions}, k{index} = {value!r}")
    return reordered


def check_order():
    (alpha,) = create_organization("alpha", worker_threads=None)
    beta_nodes = create_organization("beta", 3, prepare_node=DelayedLink(0.03).add_node, worker_threads=None)
    _, member = create_pending_realm()
    for index in range(MAX_ROUND_COUNT):
        run_cli("realm", "create", f"realm{index}", "-c", "alpha")
        realm = run_json("realm", "show", f"realm{index}", "-c", "alpha")["id"]
        run_cli("invite", member, realm, "-c", "alpha")
        for node in beta_nodes:
            arguments = ["realm", "show", realm, "--credential", "beta.json", "--endpoint", node.url]
            wait_until(
                lambda: run_cli(*arguments, check=False).returncode == 0, 30, "beta has the realm", interval_seconds=0.1
            )
        if reordered := list_reordered_requests(alpha, beta_nodes[0], realm):
            print(f"transfer {index + 1}: {len(reordered)} of {REQUEST_COUNT} requests are reordered")
            return [], reordered[:3]
    return [], []


run_comparison_case(check_order)
