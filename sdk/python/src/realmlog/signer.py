"""A client's current credential and read token, and the wait for their renewal."""

import asyncio
import os
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

from .connection import Connection, Request
from .credential import Credential
from .errors import RealmlogError

TOKEN_LIFETIME_SECONDS = 3600
RELOAD_INTERVAL_SECONDS = 1
# How long requests wait for the renewal of a grant that expired in use, as during a suspend.
RENEWAL_TIMEOUT_SECONDS = 10
RENEWAL_POLL_INTERVAL_SECONDS = 0.1
# The codes which say that a grant of the signer's chain has ended.
GRANT_ERROR_CODES = {"grant_expired", "grant_revoked", "unknown_grant"}


class Signer:
    """Holds the credential in use, and follows renewals of a credential file."""

    def __init__(self, source: Credential | str | Path) -> None:
        self.renewer_count = 0
        self._authorization = ""
        self._token_renewal_time = 0.0
        self._path: Path | None = None
        self._loaded_at = time.monotonic()
        if not isinstance(source, Credential):
            # A pipe can be read only once.
            self._path = Path(source).absolute() if os.path.isfile(source) else None
            source = Credential.load(source)
        self._use_credential(source)
        self._was_expired_at_start = source.is_expired()

    def get_credential(self) -> Credential:
        if time.monotonic() - self._loaded_at >= RELOAD_INTERVAL_SECONDS:
            return self.reload_credential()
        return self._credential

    def reload_credential(self) -> Credential:
        """Read the followed file now, if there is one."""
        self._loaded_at = time.monotonic()
        # A missing or partly written file does not invalidate the loaded grant.
        with suppress(RealmlogError):
            credential = Credential.load(self._path) if self._path else self._credential
            if credential.evidence_id != self._credential.evidence_id:
                self._use_credential(credential)
        return self._credential

    def set_credential(self, credential: Credential) -> None:
        self._path = None
        self._use_credential(credential)

    def get_authorization(self) -> str:
        credential = self.get_credential()
        if time.time() >= self._token_renewal_time:
            self._authorization = f"Bearer {credential.create_read_token(TOKEN_LIFETIME_SECONDS)}"
            self._token_renewal_time = time.time() + TOKEN_LIFETIME_SECONDS / 2
        return self._authorization

    async def fetch_json(self, connection: Connection, request: Request) -> Any:
        """Send a read with the current token, and again after a renewal."""
        while True:
            request = replace(request, authorization=self.get_authorization())
            try:
                return await connection.fetch_json(request)
            except RealmlogError as error:
                if not await self.wait_for_authorization(request.authorization, error.code):
                    raise

    async def wait_for_renewal(self, used: Credential, code: str) -> bool:
        """Return whether a request that `used` signed, and that failed with `code`, can be
        repeated with a newer credential. After an expiry, wait for a renewal that is expected.
        """
        if code not in GRANT_ERROR_CODES:
            return False
        # The control realm drops expired grants, and then reports them as unknown.
        has_expired = code == "grant_expired" or (code == "unknown_grant" and used.is_expired())
        while (current := self.reload_credential()).evidence_id == used.evidence_id:
            if not (has_expired and self._expects_renewal()):
                return False
            await asyncio.sleep(RENEWAL_POLL_INTERVAL_SECONDS)
        return has_expired or current.has_same_actor(used)

    async def wait_for_authorization(self, used: str | None, code: str) -> bool:
        """Like `wait_for_renewal`, for a read with the header `used`, whose token can expire."""
        credential = self.get_credential()
        if used == self.get_authorization():
            return await self.wait_for_renewal(credential, code)
        return code == "unauthenticated" or code in GRANT_ERROR_CODES

    def _use_credential(self, credential: Credential) -> None:
        self._credential = credential
        self._was_expired_at_start = False
        self._renewal_deadline: float | None = None
        self._token_renewal_time = 0.0

    def _expects_renewal(self) -> bool:
        """Nothing renews a file that was expired at the start and has not changed since."""
        if not (self.renewer_count or (self._path and not self._was_expired_at_start)):
            return False
        if self._renewal_deadline is None:
            self._renewal_deadline = time.monotonic() + RENEWAL_TIMEOUT_SECONDS
        return time.monotonic() < self._renewal_deadline
