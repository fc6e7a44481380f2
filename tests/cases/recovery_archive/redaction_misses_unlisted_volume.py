"""After a recovery over a damaged index, a redaction leaves the text in the volumes that the recovery did not list.

One bit of one `.index` object is flipped. `station recover` needs no option, succeeds and gives no warning.
`--control` flips no bit.
"""

import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

MARKER = "REDACTED-AFTER-THE-RECOVERY"


def run_scenario():
    (node,) = create_organization(
        "alpha", tables='[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive")
    )
    realm = create_realm("project", "alpha")
    run_cli("post", realm, "BEFORE-THE-BACKUP")
    wait_until(lambda: find_files_with("archive", "BEFORE-THE-BACKUP"), 30, "the first round")
    time.sleep(1)
    node.run_command("station", "backup", "alpha.backup")
    run_cli("post", realm, "AFTER-THE-BACKUP")
    (messages_path,) = wait_until(lambda: find_files_with("archive", "AFTER-THE-BACKUP"), 30, "the second round")
    post_id = run_json("post", realm, MARKER)["event_id"]
    wait_until(lambda: find_files_with("archive", MARKER), 30, "the third round")
    time.sleep(2)
    if not IS_CONTROL:
        content = bytearray(messages_path.with_suffix(".index").read_bytes())
        content[10] ^= 1
        messages_path.with_suffix(".index").write_bytes(content)

    restore_backup(node, "alpha.backup")
    recovery = recover_station(node, "alpha")
    time.sleep(5)
    run_cli("message", "redact", realm, post_id)
    wait_until(lambda: not find_files_with("archive", MARKER), 30)
    verification = node.run_command("archive", "verify", check=False)
    doctor = node.run_command("doctor", check=False)
    object_count = len(find_files_with("archive", MARKER))
    return object_count == 0 or doctor.returncode != 0, (
        f"{object_count} objects hold the text; recover: {summarize_result(recovery)}; doctor: status {doctor.returncode}; "
        f"archive verify: status {verification.returncode} ({' '.join(verification.stdout.split())[:300]})"
    )


run_case(run_scenario, "within 30 s the redacted text has left the archive, or `doctor` fails")
