"""A signing key with its evidence bundle, and the file that holds them."""

import base64
import json
import os
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import Self

from nacl.signing import SigningKey

from .errors import RealmlogError
from .protocol import BUNDLE, GRANT, READ_TOKEN, Domain, Fields, compute_evidence_id, compute_hash
from .types import Identity, get_time_after

FILE_VERSION = 1
TOKEN_LIFETIME_SECONDS = 3600
RELOAD_INTERVAL_SECONDS = 1


def sign_object(key: SigningKey, domain: Domain, encoded: bytes) -> tuple[str, bytes]:
    """Return the hash of `encoded` in `domain`, and the signature of that hash."""
    object_hash = compute_hash(domain, encoded)
    return object_hash, key.sign(bytes.fromhex(object_hash)).signature


class Credential:
    """The key of a person or agent, and the evidence that its organization authorized it."""

    def __init__(self, key: SigningKey, bundle: bytes) -> None:
        last_object = BUNDLE.decode(bundle)[-1]
        self.key = key
        self.bundle = bundle
        self.grant: Fields = last_object["grant"]["grant"]["content"]
        self.grant_id = compute_hash(Domain.GRANT, GRANT.encode(self.grant))
        self.evidence_id = compute_evidence_id(last_object)
        self.identity = Identity(
            organization=self.grant["organization"], person=self.grant["person"]
        )
        if self.grant["subject_key"] != bytes(key.verify_key).hex():
            raise ValueError(f"the key is not the subject of grant {self.grant_id}")

    @classmethod
    def load(cls, path: str | Path) -> Self:
        """Read a credential file, as `realmlog grant issue` writes it."""
        try:
            document = json.loads(Path(path).read_bytes())
            if document["version"] != FILE_VERSION:
                raise ValueError(f"version is {document['version']}, expected {FILE_VERSION}")
            key = SigningKey(bytes.fromhex(document["secret_key"]))
            return cls(key, base64.b64decode(document["bundle"]))
        except (OSError, ValueError, LookupError, TypeError) as error:
            message = f"cannot load credential file {path}: {type(error).__name__} {error}"
            raise RealmlogError("invalid_request", message) from error

    def save(self, path: str | Path) -> None:
        """Replace `path` atomically with a credential file of mode 0600."""
        document = {
            "version": FILE_VERSION,
            "secret_key": bytes(self.key).hex(),
            "bundle": base64.b64encode(self.bundle).decode(),
        }
        descriptor, temporary_path = tempfile.mkstemp(dir=Path(path).parent)
        try:
            with open(descriptor, "w") as file:
                json.dump(document, file)
                file.flush()
                os.fsync(descriptor)
            os.replace(temporary_path, path)
        finally:
            Path(temporary_path).unlink(missing_ok=True)

    def create_read_token(self, lifetime: float) -> str:
        """Return a bearer token that reads as this signer for `lifetime` seconds."""
        encoded = READ_TOKEN.encode(
            {
                "evidence_id": self.evidence_id,
                "audience": self.identity["organization"],
                "expires_at": get_time_after(lifetime),
            }
        )
        _, signature = sign_object(self.key, Domain.READ_TOKEN, encoded)
        return base64.urlsafe_b64encode(encoded + signature).decode().rstrip("=")


class Signer:
    """A client's current credential and read token. It follows renewals of a credential file."""

    def __init__(self, source: Credential | str | Path) -> None:
        self._path = None if isinstance(source, Credential) else Path(source).absolute()
        self._loaded_at = time.monotonic()
        self._credential = source if isinstance(source, Credential) else Credential.load(source)
        self._authorization = ""
        self._token_evidence_id = ""
        self._token_renewal_time = 0.0

    def get_credential(self) -> Credential:
        if self._path and time.monotonic() - self._loaded_at >= RELOAD_INTERVAL_SECONDS:
            self._loaded_at = time.monotonic()
            # A missing or partly written file does not invalidate the loaded grant.
            with suppress(RealmlogError):
                self._credential = Credential.load(self._path)
        return self._credential

    def set_credential(self, credential: Credential) -> None:
        self._credential, self._path = credential, None

    def get_authorization(self) -> str:
        credential = self.get_credential()
        if (
            credential.evidence_id != self._token_evidence_id
            or time.time() >= self._token_renewal_time
        ):
            self._authorization = f"Bearer {credential.create_read_token(TOKEN_LIFETIME_SECONDS)}"
            self._token_evidence_id = credential.evidence_id
            self._token_renewal_time = time.time() + TOKEN_LIFETIME_SECONDS / 2
        return self._authorization
