"""Records a grant's lifetime in its `nonce`, where the issuer's signature covers it."""

import secrets

MARKER = b"life".hex()
MAX_MILLISECONDS = 2**48 - 1


def generate_grant_nonce(lifetime: float | None) -> str:
    """Return 4 marker bytes, the milliseconds in 6 big-endian bytes, and 6 random bytes."""
    if lifetime is None:
        return secrets.token_hex(16)
    milliseconds = min(max(round(lifetime * 1000), 0), MAX_MILLISECONDS)
    return f"{MARKER}{milliseconds:012x}{secrets.token_hex(6)}"


def decode_lifetime(nonce: str) -> float | None:
    return int(nonce[8:20], 16) / 1000 if nonce.startswith(MARKER) else None
