"""A client at a member is the only writer of a realm whose station has lost commits that the client had seen.

No commit tells the member of the recovery before that client writes. The member must refuse the lost cursor, the receipt
must give a token of the new generation, and the lost version must overwrite nothing.
"""

from harness import BINARY, run_case, run_cli, summarize_result
from harness.scenarios.lost_version import overwrite_with_lost_version


def run_scenario():
    result = overwrite_with_lost_version(member_binary=BINARY)
    assert "invalid_cursor" in result.lost_page.stderr, summarize_result(result.lost_page)
    page = run_cli("events", result.realm, "--after", result.cursor, "-c", "alpha", check=False)
    assert page.returncode == 0, f"the receipt's cursor {result.cursor}: {summarize_result(page)}"
    return (result.outcome, result.value) == ("invalid_cursor", "confirmed"), f"{result.outcome}; {result.value!r}"


run_case(run_scenario, "the put that expects the lost version fails with invalid_cursor")
