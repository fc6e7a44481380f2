"""Selects an endpoint's HTTP proxy from the environment."""

import base64
import ipaddress
import os
import re
import urllib.request
from contextlib import suppress
from typing import TypedDict
from urllib.parse import unquote_to_bytes, urlsplit

from .endpoints import is_loopback
from .errors import RealmlogError

PROXY_URL_PATTERN = re.compile(
    r"(?:http://)?(?:([^/?#\s]*)@)?((?:[\w.-]+|\[[0-9A-Fa-f:.]+\])(?::([0-9]{1,5}))?)/*"
)


class ProxyOptions(TypedDict, total=False):
    """Arguments of an aiohttp request. `proxy` holds no password, so errors may show it."""

    proxy: str
    proxy_headers: dict[str, str]


def read_variable(name: str) -> str:
    return os.environ.get(name.lower(), "").strip() or os.environ.get(name, "").strip()


def is_excluded(host: str, port: int) -> bool:
    """Return whether `NO_PROXY` lists `host`, which has no brackets."""
    entries = [entry.removeprefix("*.") for entry in re.split("[, ]", read_variable("NO_PROXY"))]
    for entry in entries:
        # urllib does not know networks.
        with suppress(ValueError):
            if ipaddress.ip_address(host) in ipaddress.ip_network(entry.strip("[]"), strict=False):
                return True
    authority = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
    is_listed = urllib.request.proxy_bypass_environment  # type: ignore[attr-defined]
    return "*" in entries or bool(is_listed(authority, {"no": ",".join(entries)}))


def find_proxy(endpoint: str) -> ProxyOptions:
    """Return no option if `endpoint` is reached directly."""
    name = "HTTPS_PROXY"
    # ALL_PROXY often names a SOCKS proxy that is meant for other programs.
    if not read_variable(name) and read_variable("ALL_PROXY").startswith("http://"):
        name = "ALL_PROXY"
    if not (url := read_variable(name)):
        return {}
    parts = urlsplit(endpoint)
    host = parts.hostname or ""
    if is_loopback(f"[{host}]" if ":" in host else host) or is_excluded(host, parts.port or 443):
        return {}
    match = PROXY_URL_PATTERN.fullmatch(url)
    if not match or int(match[3] or 0) >= 2**16:
        raise RealmlogError(
            "invalid_request",
            f"{name} must be http://HOST[:PORT], "
            "with an optional percent-encoded USER:PASSWORD@ before HOST",
        )
    headers = {}
    if match[1]:
        credentials = unquote_to_bytes(match[1] if ":" in match[1] else f"{match[1]}:")
        headers["Proxy-Authorization"] = f"Basic {base64.b64encode(credentials).decode()}"
    return {"proxy": f"http://{match[2]}", "proxy_headers": headers}
