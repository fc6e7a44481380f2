"""Creates clients from the command line's contexts and environment variables."""

import os
import tomllib
from pathlib import Path

from .client import Client
from .connection import Connection
from .credential import Credential
from .errors import RealmlogError
from .protocol import Fields
from .redaction import describe_file_error, redact_setting


def get_setting(variable: str, argument: str | None = None) -> str | None:
    """Return `argument`, or else the environment `variable`.

    An empty value, as from an unset shell variable, must not select the default context's person.
    """
    value = os.getenv(variable) if argument is None else argument
    if value == "":
        raise RealmlogError("invalid_request", f"{variable}, or the argument for it, is empty")
    return value


def load_context(name: str | None) -> Fields:
    config_directory = Path(os.getenv("XDG_CONFIG_HOME") or Path.home() / ".config")
    path = Path(get_setting("REALMLOG_HOME") or config_directory / "realmlog") / "contexts.toml"
    try:
        document = tomllib.loads(path.read_text("utf-8-sig")) if path.exists() else {}
    except (OSError, ValueError) as error:
        message = f"cannot load {describe_file_error(path, error)}"
        raise RealmlogError("invalid_request", message) from None
    name = get_setting("REALMLOG_CONTEXT", name) or document.get("current")
    contexts: dict[str, Fields] = document.get("contexts", {})
    if name is not None and name not in contexts:
        message = f"{redact_setting(path)} has no context {redact_setting(name)!r}"
        raise RealmlogError("invalid_request", message)
    return {} if name is None else contexts[name]


def connect(
    context: str | None = None, *, credential: Credential | str | Path | None = None
) -> Client:
    """Create a client from a context of the `realmlog` command; by default, the current one.

    `REALMLOG_ENDPOINTS`, `REALMLOG_CREDENTIAL` and `REALMLOG_CA_CERTIFICATE` override the context,
    and `credential` overrides both.
    """
    settings = load_context(context)
    endpoint_list = get_setting("REALMLOG_ENDPOINTS")
    endpoints = endpoint_list.split(",") if endpoint_list else settings.get("endpoints")
    if credential is None or isinstance(credential, str):
        credential = get_setting("REALMLOG_CREDENTIAL", credential) or settings.get(
            "credential_path"
        )
    if not endpoints or not credential:
        message = "run `realmlog context add`, or set REALMLOG_ENDPOINTS and REALMLOG_CREDENTIAL"
        raise RealmlogError("invalid_request", f"no endpoints or no credential; {message}")
    ca_certificate = get_setting("REALMLOG_CA_CERTIFICATE") or settings.get("ca_certificate_path")
    return Client(Connection(endpoints, ca_certificate=ca_certificate), credential)
