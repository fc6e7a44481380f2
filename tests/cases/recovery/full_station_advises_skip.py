"""`station recover` advises `--skip-unreachable` for a running member whose report does not fit in `disk_budget`.

recovery.md: the station names the cause. With `--control` the budget has room.
"""

from harness import (
    IS_CONTROL,
    build_recover_arguments,
    certify_key,
    create_organization,
    create_realm,
    log_progress,
    post_filler,
    read_body_status,
    restore_backup,
    retry_cli,
    run_case,
    run_json,
    summarize_result,
    wait_until,
)

STORAGE_TABLE = '[storage]\ndisk_budget = "{} MiB"\n'


def run_scenario():
    (node,) = create_organization("alpha")
    create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    node.run_command("station", "backup", "alpha.backup")
    post_filler(realm, "alpha", 20 << 20)
    post_id = run_json("post", realm, "the last post", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, post_id, "beta") == "available", 30, "the member has the post")

    node.write_configuration(STORAGE_TABLE.format(256 if IS_CONTROL else 16))
    restore_backup(node, "alpha.backup")
    command = build_recover_arguments(certify_key(node, "alpha"))

    def has_correct_advice():
        result = node.run_command(*command, "--wait", 2, check=False)
        log_progress(summarize_result(result, 400))
        return result.returncode == 0 or ("disk_budget" in result.stderr and "--skip" not in result.stderr)

    if not wait_until(has_correct_advice, 60):
        return False, "the command does not name disk_budget"
    node.stop_server()
    node.write_configuration(STORAGE_TABLE.format(256))
    node.start_server()
    retry_cli(*command, "--config", node.directory)
    body_status = read_body_status(realm, post_id, "alpha")
    return body_status == "available", f"{body_status=} with a larger budget"


run_case(run_scenario, "the command advises a larger budget, with which the recovery ends")
