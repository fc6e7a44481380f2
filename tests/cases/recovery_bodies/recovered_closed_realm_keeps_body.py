"""After a recovery, a redaction in a closed realm leaves the body in the station's `data/mirror/` for ever.

The recovery copies the realm into the mirror, which is dropped only after a later commit. A closed realm has none.
The control takes the backup after the realm is closed, so that the recovery copies nothing.
"""

import contextlib
import time
from pathlib import Path

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json, summarize_result, wait_until

EXPECTED = "the redacted body leaves all ledger files within 80 s"
MARKER = b"SECRET-BODY-MARKER"


def list_files_with_marker():
    paths = [path for ledger in ("governed", "mirror") for path in Path().glob(f"*/data/{ledger}/*")]
    matches = []
    for path in paths:
        with contextlib.suppress(OSError):
            if MARKER in path.read_bytes():
                matches.append(str(path))
    return sorted(matches)


def run_scenario():
    alpha, _beta = Organization("alpha", 3), Organization("beta")
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    event_id = run_json("post", realm, MARKER.decode(), "-c", "alpha")["event_id"]
    if not IS_CONTROL:
        alpha.nodes[0].run_command("station", "backup", "station.backup")
    run_cli("realm", "close", realm, "-c", "alpha")
    if IS_CONTROL:
        alpha.nodes[0].run_command("station", "backup", "station.backup")
    time.sleep(1)
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    time.sleep(3)
    assert list_files_with_marker(), "no ledger file holds the body before its redaction"
    redaction = run_cli("message", "redact", realm, event_id, "-c", "alpha")
    is_erased = wait_until(lambda: not list_files_with_marker(), 80)
    return (
        is_erased,
        f"message redact exited with {summarize_result(redaction)}; files with the body: {list_files_with_marker()}",
    )


run_case(run_scenario, EXPECTED)
