"""`station backup` and `doctor --scrub` miss damage in the ledger's manifest, and the backup restores to nothing.

The trigger is one flipped bit in `data/governed/manifest` of an idle node, whose next backup needs no new checkpoint.
The control flips no bit.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result

EXPECTED = "the backup fails, or a recovery from it returns the realm and its post"


def run_scenario():
    alpha = Organization("alpha", 3)
    node = alpha.nodes[0]
    realm = create_realm("project", "alpha")
    run_cli("post", realm, "confirmed post", "-c", "alpha")
    node.run_command("station", "backup", "first.backup")
    if not IS_CONTROL:
        with open(node.directory / "data/governed/manifest", "r+b") as manifest_file:
            manifest_file.seek(200)
            (value,) = manifest_file.read(1)
            manifest_file.seek(200)
            manifest_file.write(bytes([value ^ 1]))
    doctor = node.run_command("doctor", "--scrub", check=False)
    backup = node.run_command("station", "backup", "second.backup", check=False)
    if backup.returncode:
        return not IS_CONTROL, f"the backup exited with {summarize_result(backup)}"
    alpha.restore_backup("second.backup")
    recovery = alpha.recover_station(check=False)
    page = run_cli("events", realm, "-c", "alpha", "--retry-timeout", "5s", check=False)
    has_post = "confirmed post" in page.stdout
    actual = (
        f"doctor --scrub exited with status {doctor.returncode}; the backup printed {backup.stdout.split(' (')[0]!r}; restore succeeded; "
        f"recover exited with {summarize_result(recovery)}; the station has {len(node.get_operator_json('/heads'))} realms; "
        f"events exited with status {page.returncode} {page.stderr.strip()[:80]}"
    )
    return has_post, actual


run_case(run_scenario, EXPECTED)
