"""A signing key with its evidence bundle, and the file that holds them."""

import base64
import json
from pathlib import Path
from typing import Self

from nacl.signing import SigningKey

from .errors import RealmlogError
from .files import write_private_file
from .protocol import BUNDLE, GRANT, READ_TOKEN, Domain, Fields, compute_evidence_id, compute_hash
from .redaction import describe_file_error
from .signed_lifetime import decode_lifetime
from .types import Identity, get_time_after

FILE_VERSION = 1


def sign_object(key: SigningKey, domain: Domain, encoded: bytes) -> tuple[str, bytes]:
    """Return the hash of `encoded` in `domain`, and the signature of that hash."""
    object_hash = compute_hash(domain, encoded)
    return object_hash, key.sign(bytes.fromhex(object_hash)).signature


class Credential:
    """The key of a person or agent, and the evidence that its organization authorized it.

    `expires_at` is the earliest expiry from the person downward. `lifetime` is that of the signer's
    own grant in seconds. By default it is the one that the issuer signed, if any.
    """

    def __init__(self, key: SigningKey, bundle: bytes, lifetime: float | None = None) -> None:
        objects = BUNDLE.decode(bundle)
        last_object = objects[-1]
        self.key = key
        self.bundle = bundle
        self.grant: Fields = last_object["grant"]["grant"]["content"]
        self.scopes: list[Fields] = [
            item["grant"]["grant"]["content"]["scope"] for item in objects if "grant" in item
        ]
        self.grant_id = compute_hash(Domain.GRANT, GRANT.encode(self.grant))
        self.proof: Fields = last_object["grant"]["proof"]
        self.evidence_id = compute_evidence_id(last_object)
        self.identity = Identity(
            organization=self.grant["organization"], person=self.grant["person"]
        )
        if self.grant["subject_key"] != bytes(key.verify_key).hex():
            raise ValueError(f"the key is not the subject of grant {self.grant_id}")
        chain = [item["grant"]["grant"]["content"] for item in objects if "grant" in item]
        links = [grant for grant in chain if grant["kind"] != "administrator"] or chain
        self.expires_at: int | None = min(
            (grant["expires_at"] for grant in links if grant["expires_at"] is not None),
            default=None,
        )
        if lifetime is None and self.grant["expires_at"] is not None:
            lifetime = decode_lifetime(self.grant["nonce"])
        self.lifetime = lifetime

    @classmethod
    def load(cls, path: str | Path) -> Self:
        """Read a credential file, as `realmlog grant issue` writes it."""
        try:
            document = json.loads(Path(path).read_bytes())
            if document["version"] != FILE_VERSION:
                raise ValueError(f"version is {document['version']}, expected {FILE_VERSION}")
            key = SigningKey(bytes.fromhex(document["secret_key"]))
            credential = cls(key, base64.b64decode(document["bundle"]))
            # No signature covers `lifetime_ms`, so a value that the grant rules out is ignored.
            if credential.lifetime and (lifetime_ms := document.get("lifetime_ms")):
                credential.lifetime = min(credential.lifetime, lifetime_ms / 1000)
            return credential
        except (OSError, ValueError, LookupError, TypeError) as error:
            message = f"cannot load credential file {describe_file_error(path, error)}"
            raise RealmlogError("invalid_request", message) from None

    def save(self, path: str | Path) -> None:
        """Replace `path` atomically with a credential file of mode 0600 that has the same owner."""
        document = {
            "version": FILE_VERSION,
            "secret_key": bytes(self.key).hex(),
            "bundle": base64.b64encode(self.bundle).decode(),
            "lifetime_ms": None if self.lifetime is None else round(self.lifetime * 1000),
        }
        write_private_file(Path(path), json.dumps(document))

    def is_expired(self) -> bool:
        """Return whether `expires_at` has passed, by the local clock."""
        return self.expires_at is not None and get_time_after(0) >= self.expires_at

    def has_same_actor(self, other: "Credential") -> bool:
        """Return whether `other` is a key of the same person or agent."""
        return (self.identity, self.grant["agent"]) == (other.identity, other.grant["agent"])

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
