"""Renews an agent's grant, once or for as long as the agent runs."""

import asyncio
from typing import NoReturn

from .connection import Connection
from .credential import Credential
from .errors import RealmlogError, UnknownOutcomeError
from .grants import derive_agent_id, issue_agent_grant, run_as_issuer
from .signer import Signer
from .types import get_time_after

RETRY_DELAY_SECONDS = 1
# Timers stop while the machine is suspended, so the wall clock is polled.
MAX_POLL_INTERVAL_SECONDS = 1
MIN_POLL_INTERVAL_SECONDS = 0.05
# A suspend has outdated the request, or the issuer awaits its own renewal.
OUTDATED_CODES = {"grant_expired", "unknown_grant", "stale_basis"}


async def renew_agent(
    connection: Connection, issuer: Signer, credential: Credential, lifetime: float | None
) -> Credential:
    """Give the agent a new key. A `lifetime` of `None` keeps that of `credential`."""
    grant = credential.grant

    async def submit(parent: Credential) -> Credential:
        if derive_agent_id(parent.grant, grant["identity_nonce"]) != grant["agent"]:
            message = f"only the issuer of grant {credential.grant_id} can renew it"
            raise RealmlogError("invalid_request", message)
        new_lifetime = credential.lifetime if lifetime is None else lifetime
        return await issue_agent_grant(connection, parent, grant, lifetime=new_lifetime)

    return await run_as_issuer(issuer, submit)


async def wait_until_due(agent: Signer, issuer: Signer, lifetime: float | None) -> None:
    """Wait until under half of `lifetime` remains, or until `issuer` has a newer grant than the
    one with which the agent's would end.
    """
    while True:
        expires_at = agent.get_credential().expires_at or float("inf")
        interval = min((expires_at - get_time_after(0)) / 1000 / 8, MAX_POLL_INTERVAL_SECONDS)
        await asyncio.sleep(max(interval, MIN_POLL_INTERVAL_SECONDS))
        credential = agent.get_credential()
        grant = credential.grant
        if (
            credential.is_expired()
            or (lifetime is not None and (grant["expires_at"] or 0) < get_time_after(lifetime / 2))
            or grant["parent"] != issuer.reload_credential().grant_id
        ):
            return


async def renew_with_retries(
    connection: Connection, issuer: Signer, credential: Credential, lifetime: float | None
) -> Credential:
    """Retry an outage without a limit, and an outdated request for `retry_timeout`."""
    backoff = None
    while True:
        try:
            return await renew_agent(connection, issuer, credential, lifetime)
        except RealmlogError as error:
            if error.retryable or isinstance(error, UnknownOutcomeError):
                backoff = None
            else:
                backoff = backoff or connection.start_backoff()
                if not (error.code in OUTDATED_CODES and await backoff.wait()):
                    raise
        await asyncio.sleep(RETRY_DELAY_SECONDS)


async def run_renewal(
    connection: Connection, agent: Signer, issuer: Signer, lifetime: float | None
) -> NoReturn:
    lifetime = agent.get_credential().lifetime if lifetime is None else lifetime
    agent.renewer_count += 1
    try:
        while True:
            await wait_until_due(agent, issuer, lifetime)
            credential = agent.get_credential()
            agent.set_credential(await renew_with_retries(connection, issuer, credential, lifetime))
    finally:
        agent.renewer_count -= 1
