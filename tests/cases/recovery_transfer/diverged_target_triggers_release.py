"""A former station must keep the only copy of confirmed bodies, which the new station has never imported.

A recovery with `--reopen-all` loses a transfer to beta, and the owner repeats it with the same acceptance while beta is
down. Alpha refuses it with `invalid_transfer`, since its recovery is unfinished.
The case therefore does not reach the comparison of the transfer's hash that precedes a release.
Beta returns with the lost history. `--control` makes that history shorter.
`--full` keeps alpha's member and fills its budget. `--only-accepted` loses only posts, so beta is a diverged member.
"""

import sys

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    get_doctor_line,
    invite_person,
    post_filler,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    wait_until,
)

MARKER = "CONFIRMED-AFTER-THE-RECOVERY"
IS_FULL = "--full" in sys.argv
TABLE = "[storage]\ncheckpoint_interval_seconds = 1\n" + IS_FULL * 'disk_budget = "64 MiB"\n'


def run_scenario():
    (former,) = create_organization("alpha", tables=TABLE)
    (target,), _ = map(create_organization, ["beta", "gamma"])
    # Gives gamma the certificate that the acceptance names.
    create_realm("other", "beta", "gamma")
    realm = create_realm("project", "alpha")
    former.run_command("station", "backup", "alpha.backup")
    invite_person("beta", "project", "alpha")
    for _ in range(1 if IS_CONTROL else 250 if IS_FULL else 20):
        retry_cli("post", realm, "lost", "-c", "beta")
    target.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    if "--only-accepted" not in sys.argv:
        run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
        retry_cli("post", realm, "at the new station", "-c", "beta")

    target.stop_server()
    restore_backup(former, "alpha.backup")
    has_reopen_option = "--reopen-all" in run_cli("station", "recover", "--help").stdout
    recover_station(former, "alpha", "--wait", 2, "--skip-unreachable", *["--reopen-all"] * has_reopen_option)
    retry_cli("circle", "create", f"{realm}/private", "-c", "alpha")
    if IS_FULL:
        post_filler(realm, "alpha", 52 << 20, line_bytes=262144)
    run_cli("post", f"{realm}/private", MARKER, "-c", "alpha")
    wait_until(lambda: find_files_with("alpha0/data/governed", MARKER), 30, "the stored body")
    if not IS_FULL:
        invite_person("gamma", "project", "alpha", "--role", "owner")
        run_cli("member", "leave", realm, "-c", "alpha")
    transfer = run_cli("realm", "transfer", "acceptance.json", "-c", "alpha" if IS_FULL else "gamma", check=False)
    if "reported to its recovery" not in transfer.stderr:
        return False, f"the second transfer exited with status {transfer.returncode}: {transfer.stderr}"
    # An earlier report of the lost transfer would stop the realm.
    target.start_server()
    wait_until(lambda: former.get_operator_json("/station/status")["recovery"] is None, 60, "beta's report")

    def list_copies():
        return [str(path) for name in ("alpha0", "beta0", "gamma0") for path in find_files_with(name, MARKER)]

    wait_until(lambda: not list_copies(), 50, interval_seconds=2)
    is_governed = any(copy["is_governed"] for copy in former.get_disk_usage()["realms"])
    return is_governed and bool(list_copies()), (
        f"alpha keeps its copy: {is_governed}; the body is in {list_copies()}; {get_doctor_line(target, 'realms')}"
    )


run_case(run_scenario, "alpha refuses the second transfer, and keeps the realm and its bodies")
