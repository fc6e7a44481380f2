"""Ed25519 verification under the ZIP-215 rules."""

from hashlib import sha512

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME
_SQRT_MINUS_ONE = pow(2, (PRIME - 1) // 4, PRIME)

Point = tuple[int, int, int]
"""Projective coordinates (X, Y, Z)."""

IDENTITY: Point = (0, 1, 1)
BASE_POINT: Point = (
    15112221349535400772501151409588531511454012693041857206046113283949847762202,
    4 * pow(5, -1, PRIME) % PRIME,
    1,
)


def add_points(first: Point, second: Point) -> Point:
    """Applies the complete addition law of the curve -x^2 + y^2 = 1 + d x^2 y^2."""
    (x1, y1, z1), (x2, y2, z2) = first, second
    xx, yy, zz = x1 * x2 % PRIME, y1 * y2 % PRIME, z1 * z2 % PRIME
    product = _CURVE_D * xx * yy
    x_denominator, y_denominator = (zz * zz + product) % PRIME, (zz * zz - product) % PRIME
    return (
        zz * (x1 * y2 + y1 * x2) * y_denominator % PRIME,
        zz * (yy + xx) * x_denominator % PRIME,
        x_denominator * y_denominator % PRIME,
    )


def multiply_point(scalar: int, point: Point) -> Point:
    """Multiplies `point` by the non-negative `scalar`."""
    result = IDENTITY
    for bit_index in reversed(range(scalar.bit_length())):
        result = add_points(result, result)
        if scalar >> bit_index & 1:
            result = add_points(result, point)
    return result


def decode_point(encoding: bytes) -> Point | None:
    """Decodes a point, accepting y >= p and a set sign bit with x = 0."""
    sign, y = divmod(int.from_bytes(encoding, "little"), 2**255)
    x_squared = (y * y - 1) * pow(_CURVE_D * y * y + 1, -1, PRIME) % PRIME
    candidate = pow(x_squared, (PRIME + 3) // 8, PRIME)
    for x in (candidate, candidate * _SQRT_MINUS_ONE % PRIME):
        if x * x % PRIME == x_squared:
            return (x if x & 1 == sign else -x % PRIME, y % PRIME, 1)
    return None


def _has_small_order(point: Point) -> bool:
    x, y, z = multiply_point(8, point)
    return x == 0 and y == z


def is_valid_key(public_key: bytes) -> bool:
    """Whether `public_key` is a canonical encoding of a point that is not of small order."""
    point = decode_point(public_key)
    is_canonical = int.from_bytes(public_key, "little") % 2**255 < PRIME
    return is_canonical and point is not None and not _has_small_order(point)


def verify_cofactored(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Whether s < L and 8(R + kA - sB) is the identity."""
    key_point, commitment = decode_point(public_key), decode_point(signature[:32])
    response = int.from_bytes(signature[32:], "little")
    if key_point is None or commitment is None or response >= GROUP_ORDER:
        return False
    challenge = int.from_bytes(sha512(signature[:32] + public_key + message).digest(), "little")
    total = add_points(commitment, multiply_point(challenge % GROUP_ORDER, key_point))
    return _has_small_order(add_points(total, multiply_point(GROUP_ORDER - response, BASE_POINT)))


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Verifies `signature` under a key that `is_valid_key` has accepted.

    OpenSSL's cofactorless equation implies the cofactored one, so only its refusals need the
    slow arithmetic of this module.
    """
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except InvalidSignature:
        return verify_cofactored(public_key, message, signature)
    return True
