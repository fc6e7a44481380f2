"""One signer's position in one realm: monotonic reads, the basis and verified commits."""

import time
from typing import Any

from .connection import Connection, Request
from .errors import InvalidResponseError, RealmlogError, UnknownOutcomeError
from .proofs import verify_commit_signature, verify_inclusion
from .protocol import ZERO_HASH, Fields
from .seen_versions import SeenVersions
from .signer import Signer
from .submission import Failure, Submission
from .types import Committed, Head, get_time_after

MAX_BASIS_AGE_SECONDS = 60
ZERO_BASIS: Fields = {"commit_number": 0, "state_digest": ZERO_HASH}


class RealmSession:
    """Tracks the newest commit seen, so that no node answers from an older one."""

    def __init__(self, connection: Connection, signer: Signer, realm_id: str) -> None:
        self.connection = connection
        self.signer = signer
        self.realm_id = realm_id
        self.min_commit: int | None = None
        self.station = ZERO_HASH
        self.seen_versions = SeenVersions()
        self._commit_time = 0
        self._basis = ZERO_BASIS
        self._observed_at = float("-inf")
        self._verified_commit: tuple[Fields, Fields] | None = None

    def create_request(self, path: str, **query: Any) -> Request:
        """Build a read below `/v1/realms/{realm}`. A `min_commit` in `query` can only raise it."""
        numbers = [query.get("min_commit"), self.min_commit]
        query["min_commit"] = max((item for item in numbers if item is not None), default=None)
        return Request(
            f"/v1/realms/{self.realm_id}{path}",
            query,
            authorization=self.signer.get_authorization(),
        )

    async def fetch_json(self, path: str, **query: Any) -> Any:
        response = await self.signer.fetch_json(self.connection, self.create_request(path, **query))
        head = response.get("head", response)
        self.observe_commit(head["commit_number"], head["state_digest"], head["station"])
        self._commit_time = max(self._commit_time, head["timestamp"])
        return response

    async def get_head(self, min_commit: int | None = None) -> Head:
        head: Head = await self.fetch_json("/head", min_commit=min_commit)
        return head

    async def get_basis(self) -> Fields:
        if time.monotonic() - self._observed_at > MAX_BASIS_AGE_SECONDS:
            await self.get_head()
        return self._basis

    def get_realm_time(self) -> int:
        """Holds are measured from this: the local clock, or the newest commit time if later."""
        return max(get_time_after(0), self._commit_time)

    def observe_commit(self, number: int, state_digest: str, station: str) -> None:
        if number >= (self.min_commit or 0):
            self.min_commit, self.station = number, station
            self._basis = {"commit_number": number, "state_digest": state_digest}
            self._observed_at = time.monotonic()

    async def verify_commit(self, header: Fields, certificate: Fields, known_station: str) -> str:
        """Return the certifying station: `known_station`, or after a transfer the current one."""
        if header["realm"] != self.realm_id:
            raise InvalidResponseError(f"commit of realm {header['realm']}, not {self.realm_id}")
        station = await self.connection.get_station(certificate["station_certificate"])
        # Consecutive receipts of a batch usually share their commit.
        if (header, certificate) != self._verified_commit:
            verify_commit_signature(header, certificate, station)
            self._verified_commit = header, certificate
        signer = station.organization
        if signer not in (known_station, self.station):
            head = await self.get_head(header["number"])
            if signer != head["station"]:
                raise InvalidResponseError(f"{signer} is not the station of realm {self.realm_id}")
        return signer

    async def accept_outcome(
        self, submission: Submission, outcome: Fields | Failure, known_station: str
    ) -> Committed:
        """Verify a receipt, or raise the error that holds for all copies of `submission`."""
        event_id = submission.event_id
        if isinstance(outcome, Failure):
            if submission.can_still_commit(outcome):
                raise UnknownOutcomeError(event_id, outcome.error)
            raise outcome.error
        header = outcome["header"]
        try:
            verify_inclusion(outcome, event_id)
            station = await self.verify_commit(header, outcome["certificate"], known_station)
        except RealmlogError as error:
            raise UnknownOutcomeError(event_id, error) from error
        number = header["number"]
        self.observe_commit(number, header["state_digest"], station)
        self._commit_time = max(self._commit_time, header["timestamp"])
        return Committed(event_id, number, f"{number}.{outcome['entry_index']}", outcome)
