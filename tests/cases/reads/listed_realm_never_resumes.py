"""In the stream of all realms, a listed realm that the person has not accepted never resumes after removal and return.

`tail --all --cursor-file` lists the realm by id and delivers its events. In the control the person has accepted it.
"""

import json
from pathlib import Path

from harness import BINARY, IS_CONTROL, Organization, create_realm, run_case, run_cli, start_process, wait_until

EXPECTED = "a realm that the stream delivered before the removal continues after the return"


def run_scenario():
    alpha = Organization("alpha")
    bob = alpha.add_person("bob")
    realm = create_realm("project", "alpha", "bob", is_accepted=False)
    if IS_CONTROL:
        run_cli("realm", "accept", realm, "-c", "bob")
    Path("cursors.json").write_text(json.dumps({realm: "0.0"}))
    start_process([BINARY, "tail", "--all", "--cursor-file", "cursors.json", "-c", "bob"], "tail.log")
    has_text = lambda text: text in Path("tail.log").read_text()
    run_cli("post", realm, "before the removal", "-c", "alpha")
    if not wait_until(lambda: has_text("before the removal"), 10):
        return True, "the stream does not deliver a pending realm"
    run_cli("member", "remove", realm, bob, "-c", "alpha")
    assert wait_until(lambda: has_text("may be stale"), 10), "the stream did not report the removal"
    run_cli("invite", bob, realm, "-c", "alpha")
    run_cli("post", realm, "after the return", "-c", "alpha")
    assert "after the return" in run_cli("events", realm, "-c", "bob").stdout
    is_delivered = wait_until(lambda: has_text("after the return"), 40)
    return (
        is_delivered,
        f"is_delivered={is_delivered} within 40 s; last line: {Path('tail.log').read_text().splitlines()[-1]!r}",
    )


run_case(run_scenario, EXPECTED)
