"""Renews an agent's grant, once or for as long as the agent runs."""

import asyncio
from typing import NoReturn

from .connection import Connection, Request
from .credential import Credential
from .errors import InvalidResponseError, RealmlogError, UnknownOutcomeError
from .grants import derive_agent_id, issue_agent_grant, run_as_issuer
from .proofs import Station, verify_commit_signature, verify_state_value, verify_station_identity
from .protocol import BUNDLE, compute_evidence_id
from .signer import Signer
from .types import get_time_after

RETRY_DELAY_SECONDS = 1
# Timers stop while the machine is suspended, so the wall clock is polled.
MAX_POLL_INTERVAL_SECONDS = 1
MIN_POLL_INTERVAL_SECONDS = 0.05
# A suspend has outdated the request, or the issuer awaits its own renewal.
OUTDATED_CODES = {"grant_expired", "unknown_grant", "stale_basis"}
LIVE_GRANT_STATE_TAG = b"\5"


def verify_station(bundle: bytes, certificate_id: str) -> Station:
    """Verify the station certificate `certificate_id` of `bundle` from the bundle's genesis."""
    objects = BUNDLE.decode(bundle)
    genesis = next((item["genesis"] for item in objects if "genesis" in item), None)
    objects_by_id = {compute_evidence_id(item): item for item in objects}
    certificate = objects_by_id.get(certificate_id, {}).get("station_certificate")
    if not (genesis and certificate):
        raise InvalidResponseError(f"the bundle lacks its genesis or certificate {certificate_id}")
    rotations = [item["root_rotation"] for item in objects if "root_rotation" in item]
    del rotations[certificate["content"]["key_epoch"]["root_generation"] :]
    identity = {"genesis": genesis, "rotations": rotations, "certificate": certificate}
    return verify_station_identity(identity, certificate_id)


def verify_grant(credential: Credential) -> None:
    """Check that the grant's organization has committed it. An agent can edit its own file."""
    certificate = credential.proof["certificate"]
    try:
        station = verify_station(credential.bundle, certificate["station_certificate"])
        if station.organization != credential.identity["organization"]:
            raise InvalidResponseError(f"the proof is of organization {station.organization}")
        key = LIVE_GRANT_STATE_TAG + bytes.fromhex(credential.grant_id)
        header = verify_state_value(credential.proof, key, LIVE_GRANT_STATE_TAG)
        verify_commit_signature(header, certificate, station)
    except InvalidResponseError as error:
        message = f"the bundle does not prove that grant {credential.grant_id} was issued"
        raise RealmlogError("invalid_request", f"{message}; it was edited or is damaged") from error


def check_signed_lifetime(credential: Credential) -> None:
    """Raise if the grant has an expiry and its issuer has signed no lifetime."""
    if credential.grant["expires_at"] is not None and credential.lifetime is None:
        message = f"grant {credential.grant_id} does not record its lifetime"
        raise RealmlogError("invalid_request", f"{message}; renew it once with `lifetime`")


async def fetch_default_lifetime(
    connection: Connection, issuer: Signer, credential: Credential
) -> float | None:
    """An agent can restore an earlier file, so its latest grant limits `credential.lifetime`."""
    check_signed_lifetime(credential)
    request = Request(f"/v1/grants/{credential.grant_id}/latest-lifetime")
    latest_ms: int | None = (await issuer.fetch_json(connection, request))["lifetime_ms"]
    if latest_ms is None:
        return credential.lifetime
    return min(latest_ms / 1000, credential.lifetime or float("inf"))


async def renew_agent(
    connection: Connection, issuer: Signer, credential: Credential, lifetime: float | None
) -> Credential:
    """Give the agent a new key. A `lifetime` of `None` keeps that of `credential`."""
    grant = credential.grant

    async def submit(parent: Credential) -> Credential:
        if derive_agent_id(parent.grant, grant["identity_nonce"]) != grant["agent"]:
            message = f"only the issuer of grant {credential.grant_id} can renew it"
            raise RealmlogError("invalid_request", message)
        return await issue_agent_grant(connection, parent, grant, lifetime=lifetime)

    verify_grant(credential)
    if lifetime is None:
        lifetime = await fetch_default_lifetime(connection, issuer, credential)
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
    if lifetime is None:
        check_signed_lifetime(agent.get_credential())
    agent.renewer_count += 1
    renewed = None
    try:
        while True:
            await wait_until_due(agent, issuer, lifetime or agent.get_credential().lifetime)
            credential = agent.get_credential()
            # The lifetime of this loop's own renewal needs no lookup.
            is_known = lifetime is None and credential is renewed
            new_lifetime = credential.lifetime if is_known else lifetime
            renewed = await renew_with_retries(connection, issuer, credential, new_lifetime)
            agent.set_credential(renewed)
    finally:
        agent.renewer_count -= 1
