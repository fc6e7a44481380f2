"""The operations of a transaction. `circle` defaults to the circle that commits it."""

from dataclasses import KW_ONLY, dataclass
from typing import TYPE_CHECKING

from .types import Content, ExpectedVersion

if TYPE_CHECKING:
    from .circle import Circle


@dataclass(frozen=True, slots=True)
class Put:
    """See `Circle.put_record`. With `hold`, the signer holds the record for that many seconds."""

    key: str
    value: Content
    _: KW_ONLY
    expected: ExpectedVersion | None = None
    hold: float | None = None
    override_hold: bool = False
    circle: "Circle | None" = None


@dataclass(frozen=True, slots=True)
class Delete:
    """See `Circle.delete_record`."""

    key: str
    _: KW_ONLY
    expected: ExpectedVersion | None = None
    override_hold: bool = False
    circle: "Circle | None" = None


@dataclass(frozen=True, slots=True)
class Check:
    """Requires a record's version. It needs only `read`."""

    key: str
    expected: ExpectedVersion
    _: KW_ONLY
    circle: "Circle | None" = None


@dataclass(frozen=True, slots=True)
class Post:
    """See `Circle.post_message`."""

    content: Content
    _: KW_ONLY
    circle: "Circle | None" = None


Operation = Put | Delete | Check | Post
