"""Two rounds of archiving with different revocation counts write empty volumes in turn, without end.

`grant revoke --wait` and the return of a realm each run a round beside the periodic one. `--control` leaves out `--wait`.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import IS_CONTROL, create_archive_table, create_organization, run_case, run_cli, summarize_result

GRANT_COUNT = 24
MAX_OBJECT_COUNT = 20 * GRANT_COUNT


def revoke_grant(index):
    options = ["--credential", "alpha-admin.json", "--retry-timeout", "30s", *["--wait"] * (not IS_CONTROL)]
    return run_cli("grant", "revoke", f"person-{index}", *options, check=False)


def run_scenario():
    create_organization("alpha", tables=create_archive_table("archive"))
    for index in range(GRANT_COUNT):
        run_cli("grant", "issue", f"person-{index}", "-o", f"{index}.json", "--credential", "alpha-admin.json")
    with ThreadPoolExecutor(8) as executor:
        failures = [result for result in executor.map(revoke_grant, range(GRANT_COUNT)) if result.returncode != 0]
    object_count = sum(path.is_file() for path in Path("archive").rglob("*"))
    return (
        not failures and object_count <= MAX_OBJECT_COUNT,
        f"{object_count} objects; {len(failures)} revocations failed: {list(map(summarize_result, failures[:1]))}",
    )


run_case(run_scenario, f"every revocation is confirmed, and the archive has at most {MAX_OBJECT_COUNT} objects")
