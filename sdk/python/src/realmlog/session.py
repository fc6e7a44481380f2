"""One signer's position in one realm: monotonic reads, the basis and verified commits."""

import asyncio
import time
from contextlib import suppress
from dataclasses import replace
from typing import Any

from .clock import OrganizationClock
from .connection import Connection, Request
from .errors import (
    ApiError,
    InvalidResponseError,
    RealmlogError,
    UnknownOutcomeError,
    name_operation,
)
from .generation import Generation
from .proofs import verify_commit_signature, verify_inclusion
from .protocol import MAX_ENTRIES_PER_COMMIT, ZERO_HASH, Fields
from .seen_versions import SeenVersions
from .signer import Signer
from .submission import Draft, Failure, Submission
from .types import Committed, CommittedTransaction, Head

MAX_BASIS_AGE_SECONDS = 60
ZERO_BASIS: Fields = {"commit_number": 0, "state_digest": ZERO_HASH}
LOST_POSITION_CODES = ("invalid_cursor", "unknown_basis", "wrong_basis_digest")


def get_expected_version(draft: Draft) -> int | None:
    """Return the version that `draft` expects, or the highest that one of its operations does."""
    if draft.operations:
        return max(get_expected_version(item) or 0 for item in draft.operations)
    expected = draft.action.get("expected")
    return expected if type(expected) is int else None


class RealmSession:
    """Tracks the newest commit seen, so that no node answers from an older one."""

    def __init__(self, connection: Connection, signer: Signer, realm_id: str) -> None:
        self.connection = connection
        self.signer = signer
        self.realm_id = realm_id
        self.min_commit: int | None = None
        # The `min_commit` at which a node has refused to show the realm to the signer.
        self.refused_commit: int | None = None
        # The `min_commit` for which a realm list's wait has timed out.
        self.unavailable_commit: int | None = None
        # A subscription raises `min_commit`, but gives no basis.
        self._basis_token: int | None = None
        self.station = ZERO_HASH
        self.generation = Generation()
        # A station certificate that was issued before the generation was read.
        self._certificate_id = ZERO_HASH
        self.seen_versions = SeenVersions()
        # The realms whose name has passed to this one, if it was opened by a path.
        self.predecessor_ids: list[str] = []
        time_request = Request("/v1/time", {"realm": realm_id})
        self._clock = OrganizationClock(lambda: signer.fetch_json(connection, time_request))
        self._commit_time = 0
        self._basis = ZERO_BASIS
        self._observed_at = float("-inf")
        # The evidence id of a credential, and the request for its secret.
        self.idempotency_secret: tuple[str, asyncio.Task[Any]] | None = None
        self._verified_commit: tuple[Fields, Fields] | None = None

    def create_request(self, path: str, **query: Any) -> Request:
        """Build a read below `/v1/realms/{realm}`. A `min_commit` in `query` can only raise it."""
        token = query.get("min_commit")
        if token is None:
            query["min_commit"] = self.min_commit
        elif not self.generation.is_lost(token):
            query["min_commit"] = max(token, self.min_commit or 0)
        return Request(
            f"/v1/realms/{self.realm_id}{path}",
            query,
            authorization=self.signer.get_authorization(),
        )

    async def fetch_json(self, path: str, **query: Any) -> Any:
        request = self.create_request(path, **query)
        try:
            response = await self.signer.fetch_json(self.connection, request)
        except RealmlogError as error:
            await self.observe_failure(error)
            raise
        self.observe_head(response.get("head", response))
        return response

    async def get_head(self, min_commit: int | None = None) -> Head:
        head: Head = await self.fetch_json("/head", min_commit=min_commit)
        return head

    async def get_station_head(self) -> Head:
        """Wait until the node has every commit that the realm's station has made."""
        head = await self.get_head()
        if head["station"] == self.signer.get_credential().identity["organization"]:
            return head
        station_head: Head = await self.fetch_json("/station-head")
        return station_head

    async def wait_for_versions(self, drafts: list[Draft]) -> list[RealmlogError | None]:
        """Make the basis cover the versions that `drafts` expect, which ties them to their history.

        Return for each draft the error of that wait.
        """
        tokens = [(get_expected_version(draft) or 0) // MAX_ENTRIES_PER_COMMIT for draft in drafts]
        if max(tokens) > (self._basis_token or 0):
            await self.get_head()
        missing_tokens = {token for token in tokens if token > (self._basis_token or 0)}
        failures: dict[int, RealmlogError] = {}

        async def wait_for_token(token: int) -> None:
            try:
                await self.get_head(token)
            except RealmlogError as error:
                failures[token] = error

        # The station's own head is current, but a member may not have received a commit.
        if missing_tokens and self.station != self.signer.get_credential().identity["organization"]:
            await asyncio.gather(*map(wait_for_token, missing_tokens))
        return [failures.get(token) for token in tokens]

    async def is_commit_lost(self, token: int) -> bool:
        """Return whether a recovery has lost commit `token`. If not, the basis now covers it."""
        if token > (self._basis_token or 0):
            try:
                await self.get_head(token)
            except RealmlogError as error:
                if error.code != "invalid_cursor":
                    raise
                return True
        return self.generation.is_lost(token)

    async def get_basis(self) -> Fields:
        if time.monotonic() - self._observed_at > MAX_BASIS_AGE_SECONDS:
            await self.get_head()
        return self._basis

    def decode_draft(self, draft: Draft) -> Draft:
        """Replace the token that `draft` expects with the version to sign."""
        if draft.operations:
            operations = []
            for index, item in enumerate(draft.operations):
                try:
                    operations.append(self.decode_draft(item))
                except RealmlogError as error:
                    raise name_operation(error, index) from None
            return replace(draft, operations=operations)
        token = get_expected_version(draft)
        if token is None:
            return draft
        if self.generation.is_replaced(draft.claim_commit, self._basis["commit_number"]):
            message = f"a recovery has lost the claim of commit {draft.claim_commit}"
            raise RealmlogError("version_conflict", message)
        version = self.generation.decode_version(token, self._basis["commit_number"])
        if version // MAX_ENTRIES_PER_COMMIT > self._basis["commit_number"]:
            message = f"version {token} is of a commit that the realm does not have"
            raise RealmlogError("version_conflict", message)
        return replace(draft, action={**draft.action, "expected": version})

    async def observe_failure(self, error: RealmlogError) -> None:
        """Let later calls succeed if `error` may mean that this session's position is lost."""
        if error.code not in LOST_POSITION_CODES or not await self.refresh_generation():
            return
        # A buffered event can bring back a token of an earlier generation.
        if self.generation.is_replaced(self.min_commit or 0, self._basis["commit_number"]):
            self.min_commit = self._basis_token

    async def refresh_generation(self) -> bool:
        """Return whether the node has answered. Otherwise an old token's error leads here again."""
        with suppress(RealmlogError):
            await self.refresh_head()
            return True
        return False

    async def refresh_head(self, certificate_id: str | None = None) -> None:
        """Read the node's head without `min_commit`."""
        request = replace(self.create_request("/head"), query={}, certificate_id=certificate_id)
        self.observe_head(await self.signer.fetch_json(self.connection, request))

    def observe_head(self, head: Head) -> None:
        generation = Generation.from_head(head)
        if generation != self.generation:
            self.generation, self._basis_token = generation, None
            self._certificate_id = ZERO_HASH
            if generation.is_replaced(self.min_commit or 0, head["commit_number"]):
                self.min_commit = None
            self.seen_versions.observe_generation(generation)
        self.observe_commit(head["commit_number"], head["state_digest"], head["station"])
        self._commit_time = max(self._commit_time, head["timestamp"])

    async def observe_certificate(self, certificate_id: str) -> None:
        """A receipt names no generation. Only a recovery starts one, always under a new key."""
        if certificate_id != self._certificate_id:
            station = await self.connection.get_station(certificate_id)
            try:
                if not station.is_first_key:
                    await self.refresh_head(certificate_id)
                self._certificate_id = certificate_id
            except ApiError as error:
                # A signer that may not read the realm has no use for its tokens.
                if error.retryable:
                    raise

    async def get_realm_time(self) -> int:
        """Holds are measured from this: the organization's time, or the newest commit's."""
        return max(await self._clock.get_time(), self._commit_time)

    def raise_min_commit(self, token: int) -> None:
        self.min_commit = max(token, self.min_commit or 0)

    def observe_cursor(self, cursor: str) -> None:
        self.raise_min_commit(int(cursor.partition(".")[0]))

    def observe_commit(self, number: int, state_digest: str, station: str) -> None:
        token = self.generation.encode_commit(number)
        self.raise_min_commit(token)
        if token >= (self._basis_token or 0):
            self._basis_token, self.station = token, station
            self._basis = {"commit_number": number, "state_digest": state_digest}
            self._observed_at = time.monotonic()

    async def verify_commit(self, header: Fields, certificate: Fields, known_station: str) -> str:
        """Return the certifying station: `known_station`, the commit's or a later one."""
        if header["realm"] != self.realm_id:
            raise InvalidResponseError(f"commit of realm {header['realm']}, not {self.realm_id}")
        station = await self.connection.get_station(certificate["station_certificate"])
        # Consecutive receipts of a batch usually share their commit.
        if (header, certificate) != self._verified_commit:
            verify_commit_signature(header, certificate, station)
            self._verified_commit = header, certificate
        signer = station.organization
        if signer not in (known_station, self.station):
            number = header["number"]
            head = await self._wait_for_commit_number(number)
            if signer != head["station"] and signer not in await self._list_stations(number):
                raise InvalidResponseError(f"{signer} is not the station of realm {self.realm_id}")
        return signer

    async def _list_stations(self, number: int) -> list[str]:
        """Return the stations that may certify the commit with the plain `number`."""
        stations: list[str] = (await self.fetch_json(f"/commits/{number}/stations"))["stations"]
        return stations

    async def _wait_for_commit_number(self, number: int) -> Head:
        """Wait for a commit whose `number` is plain, and whose generation may be unknown."""
        try:
            return await self.get_head(self.generation.encode_commit(number))
        except RealmlogError as error:
            if error.code != "invalid_cursor":
                raise
        # The failure has made this session read the generation.
        return await self.get_head(self.generation.encode_commit(number))

    async def accept_outcome(
        self,
        submission: Submission,
        outcome: Fields | Failure,
        known_station: str,
        generation: Generation,
    ) -> Committed:
        """Verify a receipt, or raise the error that holds for all copies of `submission`."""
        if isinstance(outcome, Failure):
            raise await self._convert_failure(submission, outcome)
        return await self.verify_receipt(submission.event_id, outcome, known_station, generation)

    async def accept_transaction(
        self,
        submission: Submission,
        outcome: Fields | Failure,
        known_station: str,
        generation: Generation,
    ) -> CommittedTransaction:
        """Like `accept_outcome`, for the merged outcome of a transaction."""
        if isinstance(outcome, Failure):
            raise await self._convert_failure(submission, outcome)
        pairs = zip(submission.operations, outcome["receipts"], strict=True)
        operations = [
            await self.verify_receipt(event_id, receipt, known_station, generation)
            for (event_id, _), receipt in pairs
        ]
        return CommittedTransaction(submission.transaction_id, operations, is_repeated=False)

    async def _convert_failure(self, submission: Submission, failure: Failure) -> RealmlogError:
        if submission.can_still_commit(failure):
            return UnknownOutcomeError(submission.event_id, failure.error)
        await self.observe_failure(failure.error)
        return failure.error

    async def verify_receipt(
        self, event_id: str, outcome: Fields, known_station: str, generation: Generation
    ) -> Committed:
        """Raise `UnknownOutcomeError` unless the receipt `outcome` proves `event_id`."""
        header = outcome["header"]
        try:
            verify_inclusion(outcome, event_id)
            station = await self.verify_commit(header, outcome["certificate"], known_station)
        except RealmlogError as error:
            raise UnknownOutcomeError(event_id, error) from error
        number = generation.encode_commit(header["number"])
        if generation == self.generation:
            self.observe_commit(header["number"], header["state_digest"], station)
        self._commit_time = max(self._commit_time, header["timestamp"])
        return Committed(event_id, number, f"{number}.{outcome['entry_index']}", outcome)
