"""The rules for names, keys and ids, which all clients share."""

import re

from .errors import RealmlogError
from .protocol import Fields

MAX_NAME_BYTES = 256
MAX_KEY_BYTES = 2048


def encode_text(subject: str, text: str) -> bytes:
    try:
        return text.encode()
    except UnicodeEncodeError as error:
        raise RealmlogError("invalid_request", f"{subject} has an unpaired surrogate") from error


def is_id(text: str) -> bool:
    return re.fullmatch("[0-9a-fA-F]{64}", text) is not None


def parse_id(subject: str, text: str) -> str:
    if not is_id(text):
        raise RealmlogError("invalid_request", f"{subject} {text!r} is not 64 hexadecimal digits")
    return text.lower()


def check_circle_name(name: str) -> None:
    byte_count = len(encode_text("the name", name))
    if not 1 <= byte_count <= MAX_NAME_BYTES or "/" in name or "\0" in name or is_id(name):
        rule = f"have 1 to {MAX_NAME_BYTES} bytes, no `/` or NUL, and not be an id"
        raise RealmlogError("invalid_request", f"name {name[:MAX_NAME_BYTES]!r} must {rule}")


def check_record_key(key: str) -> None:
    byte_count = len(encode_text("the key", key))
    if byte_count > MAX_KEY_BYTES or "\0" in key:
        rule = f"have at most {MAX_KEY_BYTES} bytes and no NUL"
        message = f"a record key must {rule}; this one has {byte_count} bytes"
        raise RealmlogError("invalid_request", message)


def select_by_name(kind: str, reference: str, views: list[Fields]) -> Fields:
    """Select by id, by 8 or more digits of it, or by name. A name never captures a whole id."""
    matches = [
        view
        for view in views
        if (len(reference) >= 8 and view["id"].startswith(reference.lower()))
        or (view["name"] == reference and not is_id(reference))
    ]
    if not matches:
        raise RealmlogError("not_found", f"no {kind} {reference!r} is visible to this credential")
    if len(matches) > 1:
        ids = ", ".join(view["id"] for view in matches)
        raise RealmlogError(
            "invalid_request", f"{kind} {reference!r} is ambiguous; use one of {ids}"
        )
    return matches[0]


def split_circle_path(path: str) -> list[str]:
    """Reject an empty last name, as after an unset variable: it would select the parent circle."""
    if path.endswith("/"):
        raise RealmlogError("invalid_request", f"circle path {path!r} ends with an empty name")
    return path.split("/")


def select_circle(realm_id: str, references: list[str], views: list[Fields]) -> str:
    """Follow `references` from the root circle. A single whole id can be at any depth."""
    if len(references) == 1 and is_id(references[0]):
        return str(select_by_name("circle", references[0], views)["id"])
    circle_id = realm_id
    for reference in references:
        children = [view for view in views if view["parent"] == circle_id]
        circle_id = select_by_name("circle", reference, children)["id"]
    return circle_id
