"""Ed25519 verification by the ZIP-215 rules of docs/merkle.md, as the servers apply them."""

from hashlib import sha512

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME) % FIELD_PRIME
SQRT_MINUS_ONE = pow(2, (FIELD_PRIME - 1) // 4, FIELD_PRIME)
BASE_POINT_ENCODING = bytes.fromhex("58" + "66" * 31)
COFACTOR = 8

# The extended coordinates X, Y, Z and T of RFC 8032, section 5.1.4.
Point = tuple[int, int, int, int]


def is_valid_signature(key: bytes, message: bytes, signature: bytes) -> bool:
    """libsodium accepts a subset of the valid signatures, which includes every honest one."""
    try:
        VerifyKey(key).verify(message, signature)
    except BadSignatureError:
        return check_cofactored_equation(key, message, signature)
    return True


def check_cofactored_equation(key: bytes, message: bytes, signature: bytes) -> bool:
    key_point, commitment = decode_point(key), decode_point(signature[:32])
    base_point, scalar = decode_point(BASE_POINT_ENCODING), int.from_bytes(signature[32:], "little")
    if not (key_point and commitment and base_point) or scalar >= GROUP_ORDER:
        return False
    if key_point[1] >= FIELD_PRIME or has_small_order(key_point):
        return False
    challenge = int.from_bytes(sha512(signature[:32] + key + message).digest(), "little")
    key_term = multiply_point(key_point, challenge % GROUP_ORDER)
    base_term = multiply_point(base_point, GROUP_ORDER - scalar)
    return has_small_order(add_points(commitment, add_points(key_term, base_term)))


def decode_point(encoding: bytes) -> Point | None:
    """Accept non-canonical encodings, and leave the y coordinate unreduced."""
    sign, y = divmod(int.from_bytes(encoding, "little"), 2**255)
    x_squared = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, FIELD_PRIME) % FIELD_PRIME
    root = pow(x_squared, (FIELD_PRIME + 3) // 8, FIELD_PRIME)
    for x in (root, root * SQRT_MINUS_ONE % FIELD_PRIME):
        if x * x % FIELD_PRIME == x_squared:
            signed_x = x if x % 2 == sign else -x
            return signed_x, y, 1, signed_x * y
    return None


def add_points(left: Point, right: Point) -> Point:
    (x1, y1, z1, t1), (x2, y2, z2, t2) = left, right
    a, b = (y1 - x1) * (y2 - x2), (y1 + x1) * (y2 + x2)
    c, d = 2 * CURVE_D * t1 * t2, 2 * z1 * z2
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % FIELD_PRIME, g * h % FIELD_PRIME, f * g % FIELD_PRIME, e * h % FIELD_PRIME


def multiply_point(point: Point, scalar: int) -> Point:
    product = (0, 1, 1, 0)
    for bit in f"{scalar:b}":
        product = add_points(product, product)
        if bit == "1":
            product = add_points(product, point)
    return product


def has_small_order(point: Point) -> bool:
    x, y, z, _ = multiply_point(point, COFACTOR)
    return x == 0 and y == z
