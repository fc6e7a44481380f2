"""A station that takes a realm over under 0.1 never learns the realm's generation, also after its upgrade.

alpha has lost a record's value in a recovery, and transferred the realm to beta.
"""

from harness import open_fixture, run_case, run_cli, run_json, start_servers, summarize_result, wait_until

EXPECTED = "after the upgrade both organizations give the same cursors and refuse the lost version"


def run_scenario():
    fixture = open_fixture("takeover_without_generation_0_1")
    realm, lost_cursor = fixture.realm, fixture.lost_cursor
    lost_version = int(lost_cursor.split(".")[0]) * 4096
    start_servers(fixture.alpha.nodes + fixture.beta.nodes)
    read_page = lambda: run_cli("events", realm, "--after", lost_cursor, "-c", "beta", check=False)
    wait_until(lambda: "invalid_cursor" in read_page().stderr, 30)
    cursors = [run_json("post", realm, "after the upgrade", "-c", context)["cursor"] for context in ["alpha", "beta"]]
    put = run_cli("record", "put", realm, "key", "stale", "--expect", lost_version, "-c", "beta", check=False)
    value = run_cli("record", "get", realm, "key", "-c", "beta").stdout
    return value == "confirmed" and len(cursors[0]) == len(cursors[1]), (
        f"cursors of consecutive posts: {cursors}; put --expect {lost_version}: {summarize_result(put)}; "
        f"the value is {value!r}"
    )


run_case(run_scenario, EXPECTED)
