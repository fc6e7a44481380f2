"""The exceptions of the SDK."""

from collections.abc import Iterator
from contextlib import contextmanager

from .redaction import redact_secrets


class RealmlogError(Exception):
    """A failure with a stable `code`, such as `version_conflict`.

    A write that raises it did not commit and never will, unless it is an `UnknownOutcomeError`.
    `operation_index` is the operation of a transaction that has failed.
    """

    operation_index: int | None = None

    def __init__(self, code: str, message: str, *, retryable: bool = False) -> None:
        super().__init__(f"{code}: {redact_secrets(message)}")
        self.code = code
        self.retryable = retryable


def name_operation(error: RealmlogError, index: int | None) -> RealmlogError:
    """Return a copy of `error` that names the operation at `index` of a transaction, or none."""
    message = str(error).removeprefix(f"{error.code}: ")
    message = message.removeprefix(f"operation {error.operation_index}: ")
    message = message if index is None else f"operation {index}: {message}"
    named = RealmlogError(error.code, message, retryable=error.retryable)
    named.operation_index = index
    return named


class TransportError(RealmlogError):
    """A node did not answer. `was_sent` is false if it cannot have received the request."""

    def __init__(self, url: str, cause: BaseException, *, was_sent: bool) -> None:
        super().__init__("unreachable", f"{url}: {type(cause).__name__} {cause}", retryable=True)
        self.was_sent = was_sent


class ApiError(RealmlogError):
    """A node answered with a problem document."""

    def __init__(self, code: str, message: str, *, retryable: bool, status: int) -> None:
        super().__init__(code, message, retryable=retryable)
        self.status = status


class InvalidResponseError(RealmlogError):
    """A response is malformed, or its receipt or proof does not verify."""

    def __init__(self, message: str) -> None:
        super().__init__("invalid_response", message)


class UnknownOutcomeError(RealmlogError):
    """The event `event_id` may have committed or may still commit. Do not repeat it blindly.

    `event_id` is empty for a change that is no event, such as a label or an acceptance.
    """

    def __init__(self, event_id: str, reason: BaseException) -> None:
        subject = f"event {event_id}" if event_id else "the change"
        super().__init__("unknown_outcome", f"{subject} may or may not commit ({reason})")
        self.event_id = event_id
        self.reason = reason


def may_have_been_processed(error: RealmlogError) -> bool:
    """Return whether a node may have acted on the request that failed with `error`."""
    if isinstance(error, ApiError):
        return error.status >= 500
    return not isinstance(error, TransportError) or error.was_sent


@contextmanager
def convert_parse_errors(subject: str) -> Iterator[None]:
    """Report a failure to parse `subject` as an `InvalidResponseError`."""
    try:
        yield
    except (ValueError, LookupError, TypeError, OverflowError) as error:
        raise InvalidResponseError(f"{subject} is malformed: {error!r}") from error
