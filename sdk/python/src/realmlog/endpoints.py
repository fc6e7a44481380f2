"""The rule for endpoint URLs, which all clients share."""

import ipaddress
import re

from .errors import RealmlogError
from .redaction import redact_setting

URL_PATTERN = re.compile(r"((https?)://([a-z0-9._-]+|\[[0-9a-f:.]+\])(?::([0-9]+))?)/?")


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.IPv4Address(host).is_loopback
    except ValueError:
        return host in ("localhost", "[::1]")


def parse_endpoint(url: str) -> str:
    """Return `scheme://authority` in lowercase."""
    match = URL_PATTERN.fullmatch(url.strip().lower())
    if not match or not 0 < int(match[4] or 1) < 2**16:
        reason = "expected https://HOST or https://HOST:PORT, with no path"
    elif match[2] == "http" and not is_loopback(match[3]):
        reason = "the scheme must be https, or http for a loopback address"
    else:
        return match[1]
    raise RealmlogError("invalid_request", f"endpoint {redact_setting(url)!r}: {reason}")
