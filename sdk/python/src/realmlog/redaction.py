"""Removes secrets from error messages, with the patterns of the Rust SDK's `secrets` module."""

import os
import re

REDACTION_MARKER = "[redacted]"
# Groups 1 and 2 are prefixes that are kept. Group 3 is a secret only if it has both letter cases.
SECRET_PATTERN = re.compile(
    r"""((?:secret_key|encrypted_key|secret|token)(?:\\[nrt]|[\\"':=\s])+)[0-9a-f]{16,}"""
    r"""|(://)[^\s"']*@"""
    r"|-----begin [a-z ]*private key-----[^-]*"
    r"|\b[0-9a-f]{4}(?:-[0-9a-f]{4}){6,}"
    r"|([a-z0-9_-]{65,})",
    re.IGNORECASE,
)
RANDOM_RUN_PATTERN = re.compile("[A-Za-z0-9]{32,}")


def replace_match(match: re.Match[str]) -> str:
    if match[3] and match[3] in (match[3].lower(), match[3].upper()):
        return match[3]
    return (match[1] or match[2] or "") + REDACTION_MARKER


def redact_secrets(text: str) -> str:
    """Replace each secret in `text` that its format distinguishes from an id or a name."""
    return SECRET_PATTERN.sub(replace_match, text)


def redact_setting(value: object) -> str:
    """Return how an error quotes a refused path, context name or endpoint, which is not an id."""
    text = str(value)
    if redact_secrets(text) != text:
        return REDACTION_MARKER
    return RANDOM_RUN_PATTERN.sub(REDACTION_MARKER, text)


def describe_file_error(path: object, error: Exception) -> str:
    """Describe the failure to load `path`. Raise it `from None`, since `error` quotes the path."""
    name = str(path) if os.path.exists(str(path)) else redact_setting(path)
    reason = error.strerror if isinstance(error, OSError) else None
    return f"{name}: {reason or f'{type(error).__name__} {error}'}"
