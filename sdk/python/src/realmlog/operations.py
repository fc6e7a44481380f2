"""The operations of a transaction. `circle` defaults to the circle that commits it."""

from dataclasses import KW_ONLY, dataclass
from typing import TYPE_CHECKING

from .errors import RealmlogError
from .protocol import Fields
from .types import Content, ExpectedVersion, WritePolicy

if TYPE_CHECKING:
    from .circle import Circle

MAX_POLICY_WRITERS = 16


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


@dataclass(frozen=True, slots=True)
class Protect:
    """Must directly follow a `Put` of `key`. See `protection` in `Circle.put_record`."""

    key: str
    policy: WritePolicy
    _: KW_ONLY
    circle: "Circle | None" = None


@dataclass(frozen=True, slots=True)
class Reserve:
    """See `Circle.reserve_record`."""

    key: str
    policy: WritePolicy | None
    _: KW_ONLY
    circle: "Circle | None" = None


@dataclass(frozen=True, slots=True)
class BodilessAction:
    """An action without its hashed `key`. Its field `time_field` gets the end of `duration`."""

    action: Fields
    key: str | None = None
    time_field: str | None = None
    duration: float | None = None
    circle: "Circle | None" = None
    claim_commit: int = 0


Operation = Put | Delete | Check | Post | Protect | Reserve | BodilessAction


def encode_policy(policy: WritePolicy) -> Fields:
    writers = [
        {"organization": writer, "person": None}
        if isinstance(writer, str)
        else {"organization": writer["organization"], "person": writer["person"]}
        for writer in policy.writers or ()
    ]
    if len(writers) > MAX_POLICY_WRITERS:
        message = f"the policy lists {len(writers)} writers; the limit is {MAX_POLICY_WRITERS}"
        raise RealmlogError("invalid_request", message)
    return {
        "writers": "any" if policy.writers is None else writers,
        "excludes_agents": policy.excludes_agents,
        "is_immutable": policy.is_immutable,
    }


def convert_operation(operation: Operation) -> Put | Delete | Check | Post | BodilessAction:
    if not isinstance(operation, Protect | Reserve):
        return operation
    action = {
        "type": "record.protect" if isinstance(operation, Protect) else "record.reserve",
        "policy": operation.policy and encode_policy(operation.policy),
    }
    return BodilessAction(action, operation.key, circle=operation.circle)
