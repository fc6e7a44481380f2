"""A transfer loses the messages that the new station's mirror has expired under a setting that it no longer has.

alpha has no retention. beta has `message_retention`, removes it and restarts, and then takes the realm over.
The control never sets it.
"""

import shutil
import time

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, wait_until

EXPECTED = "the new station has every body that the former station had"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    config_path = beta.nodes[0].directory / "node.toml"
    original_config = config_path.read_text()
    if not IS_CONTROL:
        beta.stop_servers()
        config_path.write_text(
            original_config + '[storage]\nmessage_retention = "3s"\ncheckpoint_interval_seconds = 1\n'
        )
        beta.start_servers()
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    for index in range(5):
        run_cli("post", realm, f"old message {index}", "-c", "alpha")
    has_expired = wait_until(lambda: "gone" in retry_cli("events", realm, "-c", "beta").stdout, 3 if IS_CONTROL else 40)
    beta.stop_servers()
    config_path.write_text(original_config)
    beta.start_servers()
    count_before = retry_cli("events", realm, "-c", "alpha").stdout.count("old message")
    retry_cli("station", "accept-transfer", realm, "--output", "acceptance.json", "--config", beta.nodes[0].directory)
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    run_cli("post", realm, "after the transfer", "-c", "alpha")
    time.sleep(3)
    station_count = retry_cli("events", realm, "-c", "beta").stdout.count("old message")
    alpha.stop_servers()
    shutil.rmtree(alpha.nodes[0].directory / "data/mirror")
    alpha.start_servers()
    count_after = retry_cli("events", realm, "-c", "alpha").stdout.count("old message")
    actual = (
        f"beta's mirror had expired them: {has_expired}; alpha read {count_before} of 5 before the transfer; the new "
        f"station has {station_count}; after its mirror is fetched again, alpha reads {count_after}"
    )
    return station_count == count_after == 5, actual


run_case(run_scenario, EXPECTED)
