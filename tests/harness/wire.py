"""Signs events and submits them to `POST /v1/batch`, as protocol.md and api.md describe. It needs only the standard library."""

import base64
import hashlib
import json
import os
import struct
import time
import urllib.request
from pathlib import Path

from harness import run_json

PRIME, GROUP_ORDER = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME
BASE_X = 15112221349535400772501151409588531511454012693041857206046113283949847762202
BASE_Y = 4 * pow(5, -1, PRIME) % PRIME
POST_ACTION = bytes([10])


def add_points(left, right):
    a, b = (left[1] - left[0]) * (right[1] - right[0]), (left[1] + left[0]) * (right[1] + right[0])
    c, d = 2 * left[3] * right[3] * CURVE_D, 2 * left[2] * right[2]
    return tuple(
        value % PRIME for value in ((b - a) * (d - c), (d + c) * (b + a), (d - c) * (d + c), (b - a) * (b + a))
    )


def multiply_base(scalar):
    result, point = (0, 1, 1, 0), (BASE_X, BASE_Y, 1, BASE_X * BASE_Y % PRIME)
    while scalar:
        result, point, scalar = (
            add_points(result, point) if scalar & 1 else result,
            add_points(point, point),
            scalar >> 1,
        )
    x, y = (value * pow(result[2], -1, PRIME) % PRIME for value in result[:2])
    return (y | (x & 1) << 255).to_bytes(32, "little")


def sign_ed25519(seed, message):
    def hash_to_scalar(data):
        return int.from_bytes(hashlib.sha512(data).digest(), "little") % GROUP_ORDER

    expanded = hashlib.sha512(seed).digest()
    scalar = int.from_bytes(expanded[:32], "little") & (2**254 - 8) | 2**254
    nonce = hash_to_scalar(expanded[32:] + message)
    commitment = multiply_base(nonce)
    return commitment + (
        (nonce + hash_to_scalar(commitment + multiply_base(scalar) + message) * scalar) % GROUP_ORDER
    ).to_bytes(32, "little")


def compute_hash(domain, data):
    return hashlib.sha256(bytes([domain, 1]) + data).digest()


class Signer:
    """A credential file whose holder has posted `post_id` in `realm`. The post's header gives the evidence id."""

    def __init__(self, credential_path, context, realm, post_id):
        detail = run_json("events", realm, "--id", post_id, "-c", context)
        self.seed = bytes.fromhex(json.loads(Path(credential_path).read_text())["secret_key"])
        self.evidence_id, self.realm, self.context = (
            bytes.fromhex(detail["header"]["content"]["evidence_id"]),
            realm,
            context,
        )
        author = detail["event"]["author"]
        self.identity = bytes.fromhex(author["organization"] + author["person"])

    def sign_event(self, action, content=None):
        """Return the id and the Borsh `Submission` of an event in the root circle, on the current head."""
        head = run_json("realm", "show", self.realm, "-c", self.context)["head"]
        body = None if content is None else os.urandom(16) + struct.pack("<I", len(content)) + content
        event = (
            bytes.fromhex(self.realm) * 2
            + self.evidence_id
            + struct.pack("<Q", head["commit_number"])
            + bytes.fromhex(head["state_digest"])
        )
        event += (
            os.urandom(8)
            + b"\0"
            + action
            + (b"\1" + compute_hash(0x21, body) + struct.pack("<I", len(content)) if body else b"\0")
        )
        event_id = compute_hash(0x20, event)
        return event_id.hex(), event + sign_ed25519(self.seed, event_id) + (b"\1" + body if body else b"\0")


def submit_request(node, events):
    data = struct.pack("<I", len(events)) + b"".join(submission for _, submission in events)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        f"{node.url}/v1/batch", data, timeout=30
    ) as response:
        return response.read()


def list_log_order(realm, context, events):
    """Return the indexes in `events` of those that are in the log, in log order."""
    ids = [event_id for event_id, _ in events]
    return [
        ids.index(event["event_id"])
        for event in run_json("events", realm, "-c", context)["events"]
        if event["event_id"] in ids
    ]


def read_root_secret(node, signer):
    """Return the secret of the root circle of `signer.realm`."""
    token = signer.evidence_id + signer.identity[:32] + struct.pack("<Q", int(time.time() * 1000) + 60_000)
    token = base64.urlsafe_b64encode(token + sign_ed25519(signer.seed, compute_hash(0x40, token))).decode().rstrip("=")
    request = urllib.request.Request(
        f"{node.url}/v1/realms/{signer.realm}/circles", headers={"authorization": f"Bearer {token}"}
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
        return bytes.fromhex(json.load(response)["circles"][0]["secret"])
