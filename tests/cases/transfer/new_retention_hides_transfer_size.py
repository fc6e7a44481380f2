"""An oversized realm whose station has just turned retention on is transferred, and then takes no commit.

A private circle's messages look expired by their commit time. The station counts their age from when
retention was turned on, so it still holds and sends them. Needs libfaketime. `--control` turns no retention on.
"""

import os

from harness import (
    IS_CONTROL,
    create_faketime_environment,
    create_organization,
    create_realm,
    get_doctor_line,
    post_filler,
    retry_cli,
    run_case,
    run_cli,
    set_clock_offset,
    simulate_reboot,
    summarize_result,
)

TARGET_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\n'


def run_scenario():
    (former,) = create_organization("alpha")
    (target,) = create_organization("beta", tables=TARGET_TABLE)
    realm = create_realm("project", "alpha", "beta")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    post_filler("project/private", "alpha", 42 << 20)
    # Two days pass for every node and client.
    former.stop_server()
    target.stop_server()
    os.environ.update(create_faketime_environment(former))
    set_clock_offset(former, "+2d")
    for node in former, target:
        node.process_options["env"] = dict(os.environ)
        simulate_reboot(node)
    former.restart_server("" if IS_CONTROL else '[storage]\nmessage_retention = "1d"\n')
    target.restart_server()
    retry_cli("post", realm, "before the transfer", "-c", "beta")
    arguments = ["station", "accept-transfer", realm, "--output", "acceptance.json", "--config", target.directory]
    retry_cli(*arguments, timeout_seconds=60)
    refusal = run_cli("realm", "transfer", "acceptance.json", "-c", "alpha", check=False)
    post = run_cli("post", realm, "after the refusal", "-c", "alpha", "--retry-timeout", "40s", check=False)
    is_refused = refusal.returncode != 0 and "disk_budget" in refusal.stderr
    return is_refused and post.returncode == 0, (
        f"the refusal: {summarize_result(refusal)}; the post: {summarize_result(post)}; {get_doctor_line(target, 'realms')}"
    )


run_case(run_scenario, "`realm transfer` is refused, and the realm then takes a post")
