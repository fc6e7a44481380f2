"""A client that signs its own events and control actions, for input that no SDK produces."""

import base64
import json
import secrets
import time
import urllib.parse
from pathlib import Path

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness.cli import run_cli
from harness.organizations import Station
from harness.waiting import wait_until
from harness.wire import protocol
from harness.wire.error_codes import ERROR_CODES
from harness.wire.protocol import ZERO_HASH, Domain


class SigningOrganization(Station):
    """A station whose administrator and persons are `Signer`s. It saves no context."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.endpoints = ",".join(node.url for node in self.nodes)
        self.administrator = Signer.load_file(self, f"{self.name}-admin.json")
        self.id = self.administrator.identity["organization"]

    def enrol_person(self, name, *options):
        path = f"{self.name}-{name}.json"
        self.administrator.run_command("grant", "issue", name, "-o", path, *options)
        return Signer.load_file(self, path)


class Realm:
    def __init__(self, realm_id):
        self.id, self.secrets, self.basis = realm_id, {}, {"commit_number": -1}

    def observe_commit(self, number, digest):
        if number > self.basis["commit_number"]:
            self.basis = {"commit_number": number, "state_digest": digest}


def get_public_key(key):
    return key.public_key().public_bytes(serialization.Encoding.Raw, serialization.PublicFormat.Raw).hex()


def sign_object(key, domain, encoded):
    object_hash = protocol.compute_hash(domain, encoded)
    return object_hash, key.sign(bytes.fromhex(object_hash))


def sign_read_token(key, evidence_id, audience, lifetime_ms):
    expires_at = int(time.time() * 1000) + lifetime_ms
    encoded = protocol.READ_TOKEN.encode({"evidence_id": evidence_id, "audience": audience, "expires_at": expires_at})
    return base64.urlsafe_b64encode(encoded + sign_object(key, Domain.READ_TOKEN, encoded)[1]).decode().rstrip("=")


class Signer:
    """One credential: an administrator, a person or an agent."""

    def __init__(self, organization, key, bundle, path=None):
        last_object = protocol.BUNDLE.decode(bundle)[-1]
        self.organization, self.key, self.bundle, self.path = organization, key, bundle, path
        self.grant = last_object["grant"]["grant"]["content"]
        self.grant_id = protocol.compute_hash(Domain.GRANT, protocol.GRANT.encode(self.grant))
        self.evidence_id = protocol.compute_evidence_id(last_object)
        self.identity = {"organization": self.grant["organization"], "person": self.grant["person"]}
        self.reference = f"{self.grant['person']}@{organization.name}"

    @classmethod
    def load_file(cls, organization, path):
        document = json.loads(Path(path).read_text())
        key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(document["secret_key"]))
        return cls(organization, key, base64.b64decode(document["bundle"]), path)

    def run_command(self, *arguments, **options):
        return run_cli(*arguments, "--credential", self.path, "--endpoint", self.organization.endpoints, **options)

    def create_token(self):
        return sign_read_token(self.key, self.evidence_id, self.identity["organization"], 3_600_000)

    def fetch_json(self, path, document=None, node=None, timeout=30, **query):
        """Send a GET, or a POST of `document`, and return the status and the parsed response."""
        query = urllib.parse.urlencode({name: value for name, value in query.items() if value is not None})
        headers = {"authorization": f"Bearer {self.create_token()}", "content-type": "application/json"}
        status, body = (node or self.organization.nodes[0]).send_request(
            "GET" if document is None else "POST",
            path + (f"?{query}" if query else ""),
            None if document is None else json.dumps(document),
            headers,
            timeout,
        )
        return status, json.loads(body)

    def list_events(self, realm, node=None, timeout_seconds=30, **query):
        events, after, deadline = [], None, time.monotonic() + timeout_seconds
        while True:
            status, page = self.fetch_json(
                f"/v1/realms/{realm.id}/events",
                node=node,
                after=after,
                min_commit=realm.basis["commit_number"],
                **query,
            )
            if status == 200:
                events, after = events + page["events"], page["cursor"]
                if not page["has_more"]:
                    return events
            elif time.monotonic() > deadline or status in (400, 401, 403):
                raise RuntimeError(f"cannot list the events of realm {realm.id}: {page}")
            else:
                time.sleep(0.1)

    def wait_for_commit(self, realm, node=None, timeout_seconds=30):
        def has_commit():
            return (
                self.fetch_json(f"/v1/realms/{realm.id}/head", node=node, min_commit=realm.basis["commit_number"])[0]
                == 200
            )

        wait_until(
            has_commit, timeout_seconds, f"commit {realm.basis['commit_number']} at {self.organization.name}", 0.1
        )

    def sign_event(self, realm, circle, action, content=None, **overrides):
        body = None if content is None else {"salt": secrets.token_hex(16), "content": content}
        encoded = protocol.EVENT.encode(
            {
                "realm": realm.id if realm else ZERO_HASH,
                "circle": circle,
                "evidence_id": self.evidence_id,
                "basis": realm.basis if realm else {"commit_number": 0, "state_digest": ZERO_HASH},
                "nonce": secrets.token_hex(8),
                "not_after": None,
                "action": action,
                "body": body and protocol.compute_body_digest(body),
                **overrides,
            }
        )
        event_id, signature = sign_object(self.key, Domain.EVENT, encoded)
        return {
            "id": event_id,
            "realm": realm or Realm(event_id),
            "circle": circle,
            "action": action,
            "author": self.identity,
            "content": content,
            "bytes": encoded + signature + protocol.OPTIONAL_BODY.encode(body),
        }

    def submit_batch(self, events, node=None, timeout=30):
        """Make one attempt. Return one dictionary per event, with `status`, `code` and `message`."""
        payload = len(events).to_bytes(4, "little") + b"".join(event["bytes"] for event in events)
        status, body = (node or self.organization.nodes[0]).send_request("POST", "/v1/batch", payload, timeout=timeout)
        if status != 200:
            return [{**event, "status": "unknown", "code": f"http_{status}", "message": body[:200]} for event in events]
        results = []
        for event, outcome in zip(events, protocol.OUTCOMES.decode(body), strict=True):
            ((status, fields),) = outcome.items()
            if status == "committed":
                header = fields["header"]
                event["realm"].observe_commit(header["number"], header["state_digest"])
                results.append(
                    {
                        **event,
                        "status": status,
                        "code": None,
                        "message": None,
                        "commit": header["number"],
                        "index": fields["entry_index"],
                    }
                )
            else:
                results.append(
                    {**event, "status": status, "code": ERROR_CODES.get(fields["code"]), "message": fields["message"]}
                )
        return results

    def commit_batch(self, events, node=None, timeout_seconds=40):
        """Repeat the request while an outcome is unknown, and fail unless every event commits."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            results = self.submit_batch(events, node)
            failures = [result for result in results if result["status"] != "committed"]
            if not failures:
                return results
            if failures[0]["status"] != "unknown" or time.monotonic() > deadline:
                raise RuntimeError(
                    f"{failures[0]['action']['type']}: expected committed, got "
                    f"{failures[0]['status']} {failures[0]['code']} {failures[0]['message']}"
                )
            time.sleep(0.15)

    def commit_action(self, realm, circle, action, content=None, **overrides):
        return self.commit_batch([self.sign_event(realm, circle, action, content, **overrides)])[0]

    def create_realm(self, name="realm", station=None):
        secret = secrets.token_hex(32)
        action = {
            "type": "realm.create",
            "station": (station or self.organization).id,
            "owner": self.identity,
            "rules_version": 1,
            "predecessor": None,
        }
        realm = self.commit_action(
            None, ZERO_HASH, action, protocol.CIRCLE_DESCRIPTOR.encode({"secret": secret, "name": name})
        )["realm"]
        realm.secrets[realm.id] = secret
        return realm

    def create_circle(self, realm, name, parent=None):
        secret = secrets.token_hex(32)
        content = protocol.CIRCLE_DESCRIPTOR.encode({"secret": secret, "name": name})
        circle = self.commit_action(realm, parent or realm.id, {"type": "circle.create"}, content)["id"]
        realm.secrets[circle] = secret
        return circle

    def add_member(self, realm, circle, member, role="writer"):
        return self.commit_action(realm, circle, {"type": "member.add", "member": member.identity, "role": role})

    def sign_post(self, realm, circle, content):
        return self.sign_event(realm, circle, {"type": "message.post"}, content)

    def sign_put(self, realm, circle, key, value, expected="any", hold_until=None):
        action = {
            "type": "record.put",
            "key": protocol.hash_record_key(realm.secrets[circle], key),
            "expected": expected,
            "hold_until": hold_until,
            "override_hold": False,
        }
        return self.sign_event(realm, circle, action, protocol.RECORD_BODY.encode({"key": key, "value": value}))

    def sign_redaction(self, target):
        action = {"type": "message.redact", "author": target["author"], "post": target["id"]}
        return self.sign_event(target["realm"], target["circle"], action)

    def submit_control_actions(self, actions):
        basis = self.fetch_json("/v1/control/head")[1]
        submissions = []
        for action in actions:
            encoded = protocol.CONTROL_EVENT.encode(
                {
                    "organization": self.identity["organization"],
                    "signer": self.grant_id,
                    "basis": basis,
                    "action": action,
                }
            )
            signature = sign_object(self.key, Domain.CONTROL_EVENT, encoded)[1]
            submissions.append({"event": base64.b64encode(encoded + signature).decode(), "name": None})
        status, outcomes = self.fetch_json("/v1/control/events", submissions, timeout=60)
        if status != 200:
            raise RuntimeError(f"POST /v1/control/events returned status {status}: {outcomes}")
        return outcomes

    def sign_agent_grant(self, scope=None, **overrides):
        """Return a new key, and the control action that grants it to an agent."""
        key, identity_nonce = Ed25519PrivateKey.generate(), overrides.get("identity_nonce", secrets.token_hex(16))
        grant = {
            **self.identity,
            "kind": "agent",
            "parent": self.grant_id,
            "subject_key": get_public_key(key),
            "agent": protocol.compute_hash(
                Domain.AGENT, bytes.fromhex(self.grant["person"] + self.grant["agent"] + identity_nonce)
            ),
            "enrolling_key": None,
            "identity_nonce": identity_nonce,
            "name_hash": secrets.token_hex(32),
            "scope": {"realms": "any", "circles": "any", "actions": "any", **(scope or {})},
            "expires_at": None,
            "delegation_depth": max(self.grant["delegation_depth"] - 1, 0),
            "nonce": secrets.token_hex(16),
            **overrides,
        }
        signature = sign_object(self.key, Domain.GRANT, protocol.GRANT.encode(grant))[1]
        return key, {"grant": {"content": grant, "signature": signature.hex()}}

    def issue_agents(self, count, scope=None, **overrides):
        keys, actions = zip(*(self.sign_agent_grant(scope, **overrides) for _ in range(count)))
        agents = []
        for key, outcome in zip(keys, self.submit_control_actions(actions), strict=True):
            if outcome["status"] != "committed":
                raise RuntimeError(f"expected a committed grant, got {outcome}")
            agents.append(Signer(self.organization, key, base64.b64decode(outcome["bundle"])))
        return agents
