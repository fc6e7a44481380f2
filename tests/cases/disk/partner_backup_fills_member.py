"""One backup at a partner must not leave a member's own station without room for good.

Promise: OPS-12, B-8. The partner has no archive and takes no further backup, so the member keeps its later commits up to
85% of the budget. The control takes no backup, and the member drops them.
"""

from harness import IS_CONTROL, create_organization, create_realm, post_filler, post_message, run_case, wait_until

MEMBER_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
POST_COUNT = 12


def run_scenario():
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta", tables=MEMBER_TABLE)
    realm, own_realm = create_realm("project", "alpha", "beta"), create_realm("own", "beta")
    if not IS_CONTROL:
        station.run_command("station", "backup", "alpha.backup")
    post_filler(realm, "alpha", 50 << 20)
    wait_until(lambda: IS_CONTROL or "has used its share" in member.read_log(), 60)
    for index in range(POST_COUNT):
        result = post_message(own_realm, "x" * 1_000_000, "beta", check=False)
        if result.returncode:
            return False, f"post {index}: {result.stderr}"
    return True, f"{POST_COUNT} posts"


run_case(run_scenario, f"the member's own realm takes {POST_COUNT} MB")
