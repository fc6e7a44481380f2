"""A transfer permanently loses a circle's messages, record values and secret.

Beta's node crashes just after its person was invited to a circle, and the person is removed while it is down. At its start
the node marks the circle's bodies as `gone`. A later transfer to beta imports the realm without them. The last copy is in
alpha's `data/mirror/`, which the manual calls replaceable. All settings are defaults; the link has a delay.
`--control` leaves out the crash.
"""

import shutil
import time

from harness import run_cli, run_comparison_case, wait_until
from harness.scenarios.denied_bodies import describe_circle, interrupt_body_fetch


def check_transfer():
    alpha, beta, bob, _, circle = interrupt_body_fetch()
    original = describe_circle(circle, "alpha")
    beta.run_command("station", "accept-transfer", circle.split("/")[0], "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    run_cli("invite", bob, circle, "-c", "alpha")
    # The first retry of a `gone` body is due after 15 s.
    time.sleep(25)
    at_station = describe_circle(circle, "beta")
    alpha.stop_server()
    shutil.rmtree(alpha.directory / "data/mirror")
    alpha.start_server()
    wait_until(
        lambda: run_cli("events", circle, "-c", "alpha", check=False).returncode == 0,
        60,
        "alpha serves the realm",
        interval_seconds=0.1,
    )
    template = "at the new station: {}; at the former station after it has fetched its mirror again: {}"
    return template.format(original, original), template.format(at_station, describe_circle(circle, "alpha"))


run_comparison_case(check_transfer)
