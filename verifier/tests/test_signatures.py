"""The cases in which ZIP 215 differs from other Ed25519 rules."""

from hashlib import sha512

import pytest

from realmlog_verifier.signatures import GROUP_ORDER, PRIME, is_valid_key, verify_signature

BASE_POINT_KEY = bytes.fromhex("58" + "66" * 31)  # Its secret scalar is 1.
MESSAGE = bytes(32)
# Points of small order: canonical, with y >= p, and with x = 0 and the sign bit set.
SMALL_ORDER_ENCODINGS = [1, 0, PRIME - 1, PRIME, PRIME + 1, 2**255 + 1]


@pytest.mark.parametrize("encoding", SMALL_ORDER_ENCODINGS)
def test_small_order_commitment_is_valid_only_with_the_canonical_response(encoding):
    commitment = encoding.to_bytes(32, "little")
    digest = sha512(commitment + BASE_POINT_KEY + MESSAGE).digest()
    response = int.from_bytes(digest, "little") % GROUP_ORDER
    for offset, expected in [(0, True), (1, False), (GROUP_ORDER, False)]:
        signature = commitment + (response + offset).to_bytes(32, "little")
        assert verify_signature(BASE_POINT_KEY, MESSAGE, signature) is expected


def test_key_validity():
    assert is_valid_key(BASE_POINT_KEY)
    assert is_valid_key((3).to_bytes(32, "little"))
    for encoding in [*SMALL_ORDER_ENCODINGS, 2, PRIME + 3]:
        assert not is_valid_key(encoding.to_bytes(32, "little"))
