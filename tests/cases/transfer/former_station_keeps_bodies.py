"""A former station without a member keeps a transferred realm's bodies, also one that is redacted later.

Both organizations are honest, running and connected. `--control` gives the former station a member.
"""

import json
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_organization,
    find_files_with,
    invite_person,
    retry_cli,
    run_case,
    run_cli,
    transfer_realm,
    wait_until,
)

MARKER = "REDACTED-AFTER-THE-TRANSFER"
TABLE = "[storage]\ncheckpoint_interval_seconds = 1\n"


def run_scenario():
    (former,) = create_organization("alpha", tables=TABLE)
    (target,) = create_organization("beta", tables=TABLE)
    realm = json.loads(retry_cli("realm", "create", "project", "--station", "alpha", "-c", "beta", "--json").stdout)[
        "realm"
    ]
    post_id = json.loads(retry_cli("post", realm, MARKER, "-c", "beta", "--json").stdout)["event_id"]
    if IS_CONTROL:
        invite_person("alpha", "project", "beta")
    transfer_realm(realm, target, "beta")
    retry_cli("post", realm, "at the new station", "-c", "beta")
    run_cli("message", "redact", realm, post_id, "-c", "beta")
    wait_until(lambda: not find_files_with(former.directory / "data", MARKER), 90, interval_seconds=2)
    paths = list(map(str, find_files_with(former.directory / "data", MARKER)))
    former.run_command("audit", "export", "--realm", realm, "--bodies", "-o", "realm.export", check=False)
    is_exported = Path("realm.export").exists() and MARKER.encode() in Path("realm.export").read_bytes()
    return (
        not paths and not is_exported,
        f"the text is in {paths}; the former station's operator exports it: {is_exported}",
    )


run_case(run_scenario, "within 90 s, no file of the former station holds the redacted text")
