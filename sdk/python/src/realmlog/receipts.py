"""Finds the generation of a submission's receipts.

A receipt can arrive after a recovery has lost its commit. The generation that the session knows
then would give it the token of another event. A generation therefore counts only if the session
knew it both before the request and after the receipt.
"""

import time

from .errors import RealmlogError
from .generation import Generation
from .protocol import Fields
from .session import RealmSession
from .submission import Failure, Submission, submit_events

# During a longer submission, a realm can have been transferred, recovered and returned. Its receipt
# then has a known certificate and an unknown generation.
SLOW_SUBMISSION_SECONDS = 1


async def submit_signed(
    session: RealmSession, station: str, submissions: list[Submission], queue_time: float
) -> tuple[list[Fields | Failure], Generation]:
    """Return the outcomes, and the generation of the unverified receipts among them."""
    previous, start_time = session.generation, time.monotonic()
    outcomes = await submit_events(session.connection, station, submissions, queue_time)
    is_slow = time.monotonic() - start_time >= SLOW_SUBMISSION_SECONDS
    if is_slow and not all(isinstance(outcome, Failure) for outcome in outcomes):
        await session.refresh_generation()
    generation = await observe_certificates(session, station, outcomes)
    if generation == previous:
        return outcomes, generation
    indexes = [
        index
        for index, outcome in enumerate(outcomes)
        if not isinstance(outcome, Failure)
        and get_first_receipt(outcome)["header"]["number"] >= generation.first_commit
    ]
    # The station returns the same position if it has kept the commit.
    repeated = [submissions[index] for index in indexes]
    new_outcomes = await submit_events(session.connection, station, repeated, time.monotonic())
    current = await observe_certificates(session, station, new_outcomes)
    for index, outcome in zip(indexes, new_outcomes, strict=True):
        if isinstance(outcome, Failure):
            outcomes[index] = Failure("unknown", outcome.error)
        elif current == generation:
            outcomes[index] = outcome
        else:
            message = f"the generation of realm {session.realm_id} has changed in two submissions"
            error = RealmlogError("replica_behind", message, retryable=True)
            outcomes[index] = Failure("unknown", error)
    return outcomes, generation


async def observe_certificates(
    session: RealmSession, known_station: str, outcomes: list[Fields | Failure]
) -> Generation:
    """Return the generation that `session` knows after the certificates of `outcomes`."""
    observed_id = None
    for index, outcome in enumerate(outcomes):
        if isinstance(outcome, Failure):
            continue
        receipt = get_first_receipt(outcome)
        certificate_id = receipt["certificate"]["station_certificate"]
        try:
            if certificate_id != observed_id:
                signer = await session.connection.get_station(certificate_id)
                # This reads the head after a transfer, which can follow a recovery.
                if signer.organization != known_station:
                    header, certificate = receipt["header"], receipt["certificate"]
                    await session.verify_commit(header, certificate, known_station)
                await session.observe_certificate(certificate_id)
                observed_id = certificate_id
        except RealmlogError as error:
            outcomes[index] = Failure("unknown", error)
    return session.generation


def get_first_receipt(outcome: Fields) -> Fields:
    """The operations of a transaction are in one commit."""
    receipt: Fields = outcome["receipts"][0] if "receipts" in outcome else outcome
    return receipt
