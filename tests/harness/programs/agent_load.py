"""Posts messages from many new agents. Needs the project's Python SDK and its dependencies.

Usage: agent_load.py URL CREDENTIAL_FILE REALM_ID POST_COUNT AGENT_COUNT BODY_BYTES
"""

import asyncio
import os
import secrets
import sys
import time

import aiohttp
import realmlog
from realmlog import protocol
from realmlog.credential import sign_object
from realmlog.grants import issue_agent_grant

URL, CREDENTIAL_PATH, REALM_ID = sys.argv[1:4]
POST_COUNT, AGENT_COUNT, BODY_BYTES = map(int, sys.argv[4:7])
BATCH_SIZE = int(os.getenv("AGENT_BATCH_SIZE", 100))


def encode_post(agent, basis):
    body = {"salt": secrets.token_hex(16), "content": b"f" * BODY_BYTES}
    encoded = protocol.EVENT.encode(
        {
            "realm": REALM_ID,
            "circle": REALM_ID,
            "evidence_id": agent.evidence_id,
            "basis": basis,
            "nonce": secrets.token_hex(8),
            "not_after": None,
            "action": {"type": "message.post"},
            "body": protocol.compute_body_digest(body),
        }
    )
    return encoded + sign_object(agent.key, protocol.Domain.EVENT, encoded)[1] + protocol.OPTIONAL_BODY.encode(body)


async def post_from_agents():
    person, connection = realmlog.Credential.load(CREDENTIAL_PATH), realmlog.Connection([URL])
    headers = {"authorization": f"Bearer {person.create_read_token(3600)}"}

    def issue_agent():
        terms = {
            "identity_nonce": secrets.token_hex(16),
            "name_hash": secrets.token_hex(32),
            "delegation_depth": 0,
            "expires_at": int(time.time() * 1000) + 3_600_000,
            "scope": {"realms": "any", "circles": "any", "actions": "any"},
        }
        return issue_agent_grant(connection, person, terms)

    async with aiohttp.ClientSession() as session:
        for post_index in range(0, POST_COUNT, BATCH_SIZE):
            if post_index < AGENT_COUNT:
                agents = await asyncio.gather(*(issue_agent() for _ in range(BATCH_SIZE)))
            head = await (await session.get(f"{URL}/v1/realms/{REALM_ID}/head", headers=headers)).json()
            basis = {name: head[name] for name in ("commit_number", "state_digest")}
            data = len(agents).to_bytes(4, "little") + b"".join(encode_post(agent, basis) for agent in agents)
            outcomes = protocol.OUTCOMES.decode(await (await session.post(f"{URL}/v1/batch", data=data)).read())
            if failures := [outcome for outcome in outcomes if "committed" not in outcome]:
                raise RuntimeError(f"expected committed, got {failures[0]}")
    await connection.close()


asyncio.run(post_from_agents())
