"""Signs events whose action is given as bytes with the key of a CLI context, and submits them to `POST /v1/batch`."""

import hashlib
import json
import os
import struct
import urllib.request
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness.cli import run_json
from harness.signers import sign_read_token

POST_ACTION = bytes([10])


def compute_hash(domain, data):
    return hashlib.sha256(bytes([domain, 1]) + data).digest()


class ContextSigner:
    """A credential file whose holder has posted `post_id` in `realm`. The post's header gives the evidence id."""

    def __init__(self, credential_path, context, realm, post_id):
        detail = run_json("events", realm, "--id", post_id, "-c", context)
        secret_key = json.loads(Path(credential_path).read_text())["secret_key"]
        self.key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(secret_key))
        self.evidence_id, self.realm, self.context = (
            bytes.fromhex(detail["header"]["content"]["evidence_id"]),
            realm,
            context,
        )
        author = detail["event"]["author"]
        self.identity = bytes.fromhex(author["organization"] + author["person"])

    def create_token(self):
        return sign_read_token(self.key, self.evidence_id.hex(), self.identity[:32].hex(), 600_000)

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
        return event_id.hex(), event + self.key.sign(event_id) + (b"\1" + body if body else b"\0")


def submit_request(node, events):
    data = struct.pack("<I", len(events)) + b"".join(submission for _, submission in events)
    with urllib.request.urlopen(f"{node.url}/v1/batch", data, timeout=30) as response:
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
    headers = {"authorization": f"Bearer {signer.create_token()}"}
    _, body = node.send_request("GET", f"/v1/realms/{signer.realm}/circles", headers=headers)
    return bytes.fromhex(json.loads(body)["circles"][0]["secret"])
