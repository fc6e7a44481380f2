"""Events that the station refuses must not use the disk reserve, also behind a valid revocation.

Promise: CORE-11, B-11. A node has 32 MiB free. Each spare key of one agent sends a batch that revokes that key, and then
255 sub-agents, which is refused. An administrator must still be able to revoke a person. In the control each batch has
only its first, valid event.
"""

import base64
import os
import secrets
import shutil
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, SigningOrganization, move_data_to_volume, run_case, summarize_result, wait_until
from harness.scenarios.authority_support import REVOKE
from harness.signers import sign_object
from harness.wire import protocol

REVOKE_ONLY = bytes([2])
SPARE_KEY_COUNT, COPY_COUNT = 400, 8
FREE_BYTES = 32 << 20


def sign_actions(signer, basis, actions):
    header = bytes.fromhex(signer.identity["organization"] + "01" + signer.grant_id) + protocol.BASIS.encode(basis)
    events = [header + it + sign_object(signer.key, protocol.Domain.CONTROL_EVENT, header + it)[1] for it in actions]
    return [{"event": base64.b64encode(event).decode(), "name": None} for event in events]


def run_scenario():
    alpha = SigningOrganization("alpha", prepare_node=move_data_to_volume)
    person, leaver, (node,) = alpha.enrol_person("alice"), alpha.enrol_person("bob"), alpha.nodes
    agent, *spare_keys = person.issue_agents(SPARE_KEY_COUNT + 1, identity_nonce=secrets.token_hex(16))
    refused_actions = [] if IS_CONTROL else [REVOKE + bytes.fromhex(it.grant_id) for it in agent.issue_agents(255)]
    realm, basis = person.create_realm(), person.fetch_json("/v1/control/head")[1]
    get_free_bytes = lambda: shutil.disk_usage(node.data_directory).free
    with open(node.data_directory / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, get_free_bytes() - FREE_BYTES)

    def is_post_refused():
        return person.submit_batch([person.sign_post(realm, realm.id, b"post")])[0]["code"] == "storage_unavailable"

    def submit_batch(submissions):
        try:
            status, outcomes = person.fetch_json("/v1/control/events", submissions, timeout=10)
        except ValueError:
            return "unknown"
        return outcomes[0]["status"] if status == 200 else "unknown"

    wait_until(is_post_refused, 20, "a full station")
    with ThreadPoolExecutor(COPY_COUNT) as pool:
        for batch_count, key in enumerate(spare_keys, 1):
            submissions = sign_actions(key, basis, [REVOKE_ONLY + bytes.fromhex(key.grant_id), *refused_actions])
            if "committed" not in list(pool.map(submit_batch, [submissions] * COPY_COUNT)):
                break
    result = alpha.administrator.run_command("grant", "revoke", leaver.grant_id, "--retry-timeout", "20s", check=False)
    return (
        result.returncode == 0,
        f"{summarize_result(result)}, with {get_free_bytes() >> 20} MiB free and {batch_count=}",
    )


run_case(run_scenario, "the revocation commits")
