"""A member answers `not_found` for an event although only the station asserts that its dropped commits lack it.

Promise: dropping.md. A hidden event must get the same error. The control asks the station's own node.
"""

import json

from harness import IS_CONTROL, read_body_status, run_cli, run_comparison_case
from harness.scenarios.dropped_lookups import Member


def run_scenario():
    member = Member(40, 500_000)
    absent_id, context = "ab" * 32, "alpha" if IS_CONTROL else "beta"
    commands = [["events", member.realm, "--id"], ["events", member.realm, "--message"]]
    commands.append(["audit", "prove", "--realm", member.realm, "-o", "event.proof"])
    results = set()
    for event_id in [absent_id] + [member.hidden_post] * (not IS_CONTROL):
        for command in commands:
            result = run_cli(*command, event_id, "-c", context, "--json", check=False)
            error = json.loads(result.stderr)["error"]
            results.add((result.returncode, error["code"], error["message"].replace(event_id, "ID")))
    assert read_body_status(member.realm, member.posts[0], context) == "available"
    return [(4, "not_found" if IS_CONTROL else "unverified_absence")], [result[:2] for result in results]


run_comparison_case(run_scenario)
