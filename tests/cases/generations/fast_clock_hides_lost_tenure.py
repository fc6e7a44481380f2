"""A lost tenure gets no generation if no report shows its transfer and the former station's clock is ahead.

READ-11. beta takes a realm over from alpha, and commits a post that no member gets. Its backup and its copy of
`identity/` precede alpha's admission, so it signs again without alpha. Once beta has accepted the transfer again,
the cursor of the lost post must not skip a new post. With `--control` alpha's clock is correct.
"""

import os
import shutil
from pathlib import Path

from harness import (
    IS_CONTROL,
    certify_key,
    create_faketime_environment,
    create_organization,
    create_realm,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    run_recovery,
    set_clock_offset,
    transfer_realm,
    wait_until,
)

CLOCK_OFFSET_SECONDS = 0 if IS_CONTROL else 240


def run_scenario():
    (beta,) = create_organization("beta")
    beta.run_command("station", "backup", "beta.backup")
    shutil.copytree(beta.directory / "identity", "beta-identity")
    (alpha,) = create_organization("alpha")
    alpha.stop_server()
    environment = create_faketime_environment(alpha)
    set_clock_offset(alpha, f"+{CLOCK_OFFSET_SECONDS}")
    alpha.start_server(env=environment)
    alpha.wait_until_ready()
    realm = create_realm("project", "alpha", "beta")
    transfer_realm(realm, beta, "alpha")
    wait_until(lambda: "has taken over a realm" in Path("beta0.log").read_text(), 60, "beta takes the realm over")
    alpha.stop_server()
    lost_cursor = run_json("post", realm, "lost", "-c", "beta")["cursor"]

    beta.kill_server()
    shutil.rmtree(beta.directory / "identity")
    os.rename("beta-identity", beta.directory / "identity")
    restore_backup(beta, "beta.backup")
    key_path = certify_key(beta, "beta")
    beta.run_command("station", "recover", key_path, "--skip-unreachable")
    alpha.start_server(env=environment)
    run_recovery(beta, key_path)
    acceptance = ("station", "accept-transfer", realm, "--output", "acceptance.json", "--config", beta.directory)
    retry_cli(*acceptance, timeout_seconds=60)
    for index in range(3):
        retry_cli("post", realm, f"new-{index}", "-c", "beta", timeout_seconds=60)
    page = run_cli("events", realm, "--after", lost_cursor, "-c", "beta", check=False)
    return "invalid_cursor" in page.stderr, (
        f"events --after {lost_cursor}: status {page.returncode}, {page.stdout.count('new-')} of 3 new posts"
    )


run_case(run_scenario, "the cursor of the lost post fails with invalid_cursor")
