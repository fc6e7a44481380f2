"""The realm `project`, whose station alpha is lost. Beta's person is its second owner, and gamma's a writer."""

import json
import signal
import struct

from harness.cli import run_cli, run_json
from harness.organizations import Organization
from harness.raw_events import compute_hash, submit_request
from harness.realms import create_realm, wait_for_head

PUT_IF_ABSENT = b"\1\0\0"


class Project:
    def __init__(self):
        self.alpha, self.beta, self.gamma = (Organization(name) for name in ("alpha", "beta", "gamma"))
        self.realm = create_realm("project", "alpha", "beta", "gamma")
        self.set_role("project", self.beta, "owner")

    def set_role(self, circle, organization, role, context="alpha"):
        run_cli("member", "set-role", circle, organization.person_reference, role, "-c", context)

    def wait_for_members(self, *organizations):
        """Return once the members have alpha's head, and every body that they may read."""
        for organization in organizations or (self.beta, self.gamma):
            wait_for_head(self.realm, self.alpha.nodes[0], *organization.nodes)
            run_cli("events", self.realm, "--limit", 1_000_000, "-c", organization.name)

    def stop_station(self):
        self.wait_for_members()
        self.alpha.stop_servers(signal.SIGKILL)

    def continue_realm(self, *options):
        """Run `realm continue` as beta's person, and return the successor once gamma's node has it."""
        successor = run_json("realm", "continue", "project", *options, "-c", "beta")["realm"]
        wait_for_head(successor, self.beta.nodes[0], *self.gamma.nodes)
        return successor


def commit_operations(realm, operations, context):
    return run_json("transaction", realm, "--file", "-", "-c", context, input=json.dumps(operations))


def read_error_code(*arguments):
    """Run a command, and return the code of its error, or None."""
    result = run_cli("--json", *arguments, check=False)
    return json.loads(result.stderr.splitlines()[-1])["error"]["code"] if result.returncode else None


def read_values(circle, context):
    records = run_json("record", "list", circle, "-c", context)["records"]
    return {record["key"]: record["value"] and record["value"]["text"] for record in records}


def read_roles(circle, context):
    members = run_json("member", "list", circle, "-c", context)["members"]
    return {view["member"]["organization_name"]: view["role"] for view in members}


def read_origin(circle, key, context):
    """Return the record's copier, the status of its origin, and its original author."""
    record = run_json("record", "get", circle, key, "-c", context)
    origin = record.get("origin") or {"status": None, "author": None}
    original_author = origin["author"] and origin["author"]["organization_name"]
    return record["author"]["organization_name"], origin["status"], original_author


def encode_bytes(content):
    return struct.pack("<I", len(content)) + content


def submit_event(node, signer, realm, basis, nonce, action, salt, content):
    """Sign an event in the root circle with the given `nonce` and `salt`, and return its id."""
    body = salt + encode_bytes(content)
    digest = compute_hash(0x21, body) + struct.pack("<I", len(content))
    event = realm * 2 + signer.evidence_id + basis + struct.pack("<Q", nonce) + b"\0" + action + b"\1" + digest
    event_id = compute_hash(0x20, event)
    submit_request(node, [(event_id, event + signer.key.sign(event_id) + b"\1" + body)])
    return event_id.hex()


def encode_head(realm, context):
    head = run_json("realm", "show", realm, "-c", context)["head"]
    return struct.pack("<Q", head["commit_number"]) + bytes.fromhex(head["state_digest"])
