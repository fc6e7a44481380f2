"""An expired administrator's control event must be refused behind a valid event of the same request.

Promise: AUTH-4, and replication.md: "Grants and tokens are judged by the clocks". The administrator's grant lasts one
hour, and the machine is paused for two days while its node runs. In one request a person revokes their spare key, and the
expired administrator revokes that person. Needs libfaketime. The control sends two requests.
"""

import base64
import secrets
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness import IS_CONTROL, Signer, SigningOrganization, enable_faketime, run_case, run_cli, wait_until
from harness.scenarios.authority_support import REVOKE, REVOKE_PERSON
from harness.scenarios.paused_machine import advance_clocks
from harness.signers import get_public_key, sign_object
from harness.wire import protocol


def sign_control_event(signer, basis, action):
    header = bytes.fromhex(signer.identity["organization"] + "01" + signer.grant_id) + protocol.BASIS.encode(basis)
    signature = sign_object(signer.key, protocol.Domain.CONTROL_EVENT, header + action)[1]
    return {"event": base64.b64encode(header + action + signature).decode(), "name": None}


def add_spare_key(administrator, person):
    key = Ed25519PrivateKey.generate()
    grant = {**person.grant, "subject_key": get_public_key(key), "nonce": secrets.token_hex(16)}
    signature = sign_object(administrator.key, protocol.Domain.GRANT, protocol.GRANT.encode(grant))[1]
    (outcome,) = administrator.submit_control_actions([{"grant": {"content": grant, "signature": signature.hex()}}])
    return Signer(person.organization, key, base64.b64decode(outcome["bundle"]))


def run_scenario():
    alpha = SigningOrganization("alpha", prepare_node=enable_faketime)
    (node,) = alpha.nodes
    options = "--root-key", alpha.root_key_path, "--lifetime", "1h", "-o", "temporary.json"
    run_cli("grant", "issue", "temporary", *options, *alpha.list_endpoint_options())
    temporary, alice = Signer.load_file(alpha, "temporary.json"), alpha.enrol_person("alice")
    spare = add_spare_key(alpha.administrator, alice)
    advance_clocks(node)
    wait_until(lambda: node.get_replica_status()["ignored_clock_jump_ms"] > 0, 30, "the jump")
    read_real_time = time.time
    time.time = lambda: read_real_time() + 48 * 3600
    basis = alice.fetch_json("/v1/control/head")[1]
    events = [
        sign_control_event(spare, basis, REVOKE + bytes.fromhex(spare.grant_id)),
        sign_control_event(temporary, basis, REVOKE_PERSON + bytes.fromhex(alice.grant["person"]) + bytes(4)),
    ]
    outcomes = []
    for request in [[event] for event in events] if IS_CONTROL else [events]:
        outcomes += alpha.administrator.fetch_json("/v1/control/events", request)[1]
    results = [outcome.get("error", {}).get("code", outcome["status"]) for outcome in outcomes]
    status = alice.fetch_json("/v1/realms")[0]
    return results[1] != "committed" and status == 200, f"{results}; the person's other key gets status {status}"


run_case(run_scenario, "the expired administrator's event is refused")
