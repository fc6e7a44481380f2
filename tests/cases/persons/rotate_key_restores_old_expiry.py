"""`person rotate-key` copies the expiry of an arbitrary live grant, so it can undo a renewal and revoke the renewed grant.

Each of 12 persons has a grant for one hour, which is renewed for a year. The control issues only the grant for a year.
"""

import time

from harness import IS_CONTROL, Organization, run_case, run_cli, run_json

EXPECTED = "each of the 12 new keys lasts about a year"
PERSON_COUNT = 12


def run_scenario():
    alpha, short_count = Organization("alpha"), 0
    for index in range(PERSON_COUNT):
        name = f"person{index}"
        alpha.add_person(name, "--lifetime", "365d" if IS_CONTROL else "1h")
        if not IS_CONTROL:
            run_cli("grant", "renew", f"{name}.json", "--lifetime", "365d", "-c", "alpha-admin")
        public_key = run_cli("key", "generate", f"{name}-new.json").stdout.strip()
        grant = run_json(
            "person", "rotate-key", name, "--public-key", public_key, "-o", f"{name}-bundle.json", "-c", "alpha-admin"
        )
        short_count += grant["expires_at"] / 1000 - time.time() < 2 * 3600
    return short_count == 0, f"{short_count} of them expire within an hour"


run_case(run_scenario, EXPECTED)
