"""Signs a read token with the standard library alone."""

import base64
import hashlib
import json
import struct
import time
from pathlib import Path

from harness.variants.server_leads import run_json

PRIME, GROUP_ORDER = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME
BASE_X = 15112221349535400772501151409588531511454012693041857206046113283949847762202
BASE_Y = 4 * pow(5, -1, PRIME) % PRIME


def add_points(left, right):
    a, b = (left[1] - left[0]) * (right[1] - right[0]), (left[1] + left[0]) * (right[1] + right[0])
    c, d = 2 * left[3] * right[3] * CURVE_D, 2 * left[2] * right[2]
    return tuple(
        value % PRIME for value in ((b - a) * (d - c), (d + c) * (b + a), (d - c) * (d + c), (b - a) * (b + a))
    )


def multiply_base(scalar):
    result, point = (0, 1, 1, 0), (BASE_X, BASE_Y, 1, BASE_X * BASE_Y % PRIME)
    while scalar:
        result, point, scalar = (
            add_points(result, point) if scalar & 1 else result,
            add_points(point, point),
            scalar >> 1,
        )
    x, y = (value * pow(result[2], -1, PRIME) % PRIME for value in result[:2])
    return (y | (x & 1) << 255).to_bytes(32, "little")


def sign_ed25519(seed, message):
    def hash_to_scalar(data):
        return int.from_bytes(hashlib.sha512(data).digest(), "little") % GROUP_ORDER

    expanded = hashlib.sha512(seed).digest()
    scalar = int.from_bytes(expanded[:32], "little") & (2**254 - 8) | 2**254
    nonce = hash_to_scalar(expanded[32:] + message)
    commitment = multiply_base(nonce)
    return commitment + (
        (nonce + hash_to_scalar(commitment + multiply_base(scalar) + message) * scalar) % GROUP_ORDER
    ).to_bytes(32, "little")


def compute_hash(domain, data):
    return hashlib.sha256(bytes([domain, 1]) + data).digest()


def create_read_token(credential_path, context, realm, post_id):
    """Return a token of the credential whose holder has posted `post_id` in `realm`."""
    detail = run_json("events", realm, "--id", post_id, "-c", context)
    seed = bytes.fromhex(json.loads(Path(credential_path).read_text())["secret_key"])
    token = bytes.fromhex(detail["header"]["content"]["evidence_id"] + detail["event"]["author"]["organization"])
    token += struct.pack("<Q", int(time.time() * 1000) + 600_000)
    return base64.urlsafe_b64encode(token + sign_ed25519(seed, compute_hash(0x40, token))).decode().rstrip("=")
