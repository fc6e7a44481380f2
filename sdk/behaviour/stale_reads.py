"""Imitates a node that applies a commit only when a request demands it."""

import json
from urllib.parse import parse_qsl, urlsplit

DEFAULT_QUERY = {"limit": "1000", "order": "oldest"}


def parse_target(target: str) -> tuple[str, int]:
    """Return the request target without its `min_commit`, and that value."""
    url = urlsplit(target)
    query = {**DEFAULT_QUERY, **dict(parse_qsl(url.query))}
    min_commit = int(query.pop("min_commit", 0))
    return f"{url.path} {sorted(query.items())}", min_commit


class StaleResponses:
    """Repeats the first response to each read of realms, for as long as `min_commit` allows."""

    def __init__(self) -> None:
        self._bodies: dict[str, bytes] = {}

    def find_body(self, target: str) -> bytes | None:
        key, min_commit = parse_target(target)
        body = self._bodies.get(key)
        if body is None or not min_commit:
            return body
        response = json.loads(body)
        return body if response.get("head", response)["commit_number"] >= min_commit else None

    def store_body(self, target: str, body: bytes) -> None:
        if target.startswith("/v1/realm") and "/station-head" not in target:
            self._bodies[parse_target(target)[0]] = body
