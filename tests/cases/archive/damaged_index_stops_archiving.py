"""One flipped bit in one volume's index stops all archiving and erasure at the next index merge.

With --control the bit is flipped in the same volume's `*.commits` object.
"""

import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_files_with,
    measure_directory,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

MARKER = "REDACTED-MESSAGE-MARKER"
STORAGE_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\n'
EXPECTED = "with one damaged volume, archiving and erasure in intact volumes go on, and the station accepts 60 MiB more"


def count_volumes():
    return len({path.parent for path in Path("archive").rglob("*.manifest")})


def run_scenario():
    (node,) = create_organization("alpha", tables=STORAGE_TABLE + create_archive_table("archive", "1s"))
    run_cli("realm", "create", "old", "-c", "alpha")
    run_cli("post", "old", "FIRST-MESSAGE-MARKER", "-c", "alpha")
    (messages_path,) = wait_until(
        lambda: find_files_with("archive", "FIRST-MESSAGE-MARKER"), 30, "the first post is archived"
    )
    time.sleep(2)
    damaged_path = messages_path.with_name(messages_path.name.split("#")[0]).with_suffix(
        ".commits" if IS_CONTROL else ".index"
    )
    content = bytearray(damaged_path.read_bytes())
    content[20] ^= 1
    damaged_path.write_bytes(content)

    run_cli("realm", "create", "project", "-c", "alpha")
    event_id = run_json("post", "project", MARKER, "-c", "alpha")["event_id"]
    lines, accepted_mib, error = ("f" * 16384 + "\n") * 64, 0, ""
    while accepted_mib < 60 and not error:
        result = run_cli(
            "post",
            "project",
            "--lines",
            "--file",
            "-",
            "-c",
            "alpha",
            "--retry-timeout",
            "20s",
            input=lines,
            check=False,
        )
        accepted_mib, error = (
            accepted_mib + (result.returncode == 0),
            result.stderr.strip()[-160:] if result.returncode else "",
        )
    redaction = run_cli("message", "redact", "project", event_id, "-c", "alpha", "--retry-timeout", "10s", check=False)
    byte_count = measure_directory("archive")
    time.sleep(15)
    is_erased, growth_mib = not find_files_with("archive", MARKER), (measure_directory("archive") - byte_count) >> 20
    doctor_line = next(
        line for line in node.run_command("doctor", check=False).stdout.splitlines() if line.split()[1] == "archive"
    )
    return accepted_mib == 60 and is_erased, (
        f"the station accepted {accepted_mib} MiB ({error or 'no error'}); the archive has {count_volumes()} volumes; "
        f"the redaction of a post in an intact volume of another realm exited with status {redaction.returncode}, "
        f"and is_erased={is_erased}; failed attempts added {growth_mib} MiB to the store in 15 s without writes; doctor: {' '.join(doctor_line.split())[:220]}"
    )


run_case(run_scenario, EXPECTED)
