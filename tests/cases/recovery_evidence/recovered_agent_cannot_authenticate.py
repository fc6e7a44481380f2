"""An agent whose grant returns from the archive is listed as live, but its credential file is refused.

docs/archive.md, "Backup and restore": grants come back "from the archive if a round has run since".
The agent is issued after the backup and has only read, so no archived commit names its bundle.
The control lets the agent post once before the loss.
"""

from pathlib import Path

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    Organization,
    create_realm,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_for_manifest,
    wait_until,
)

EXPECTED = "the agent that `grant list` shows reads with its credential file"


def run_scenario():
    alpha = Organization("alpha")
    (node,) = alpha.nodes
    Path("archive").mkdir()
    node.stop_server()
    with open(node.directory / "node.toml", "a") as config_file:
        config_file.write('[storage]\nmin_local_history = "1s"\n')
        config_file.write(f'[archive]\ndirectory = "{WORK_DIRECTORY}/archive"\ninterval = "1s"\n')
    node.start_server()
    node.wait_until_ready()
    realm = create_realm("project", "alpha")
    node.run_command("station", "backup", "alpha.backup")

    run_cli("grant", "issue", "reader", "-o", "reader.json", "-c", "alpha")
    agent_options = ["-c", "alpha", "--credential", "reader.json"]
    grant_id = run_json("whoami", *agent_options)["grant_id"]
    run_cli("events", realm, *agent_options)
    if IS_CONTROL:
        run_cli("post", realm, "from the agent", *agent_options)
    run_cli("post", realm, "ARCHIVED-MARKER", "-c", "alpha")
    wait_for_manifest("ARCHIVED-MARKER", 30)

    alpha.restore_backup("alpha.backup")
    alpha.recover_station()
    is_listed = grant_id[:12] in run_cli("grant", "list", "-c", "alpha").stdout
    read_events = lambda: run_cli("events", realm, *agent_options, check=False)
    can_read = wait_until(lambda: read_events().returncode == 0, 10)
    return can_read, f"the grant is listed: {is_listed}; the agent's read: {summarize_result(read_events())!r}"


run_case(run_scenario, EXPECTED)
