"""`forward` and `tail --all` deliver every realm that their credential file may read (docs/webhooks.md, docs/cli.md).

Both run as an agent whose grant lists the old realm, and `grant move` then extends that file to the successor.
In the control they start after the move.
"""

import json
from pathlib import Path

from harness import IS_CONTROL, build_cli_command, run_cli, run_comparison_case, start_process, wait_until
from harness.scenarios.lost_station import Project
from harness.scenarios.reports_support import start_http_server, write_webhook_secret

AGENT_OPTIONS = ("--credential", "agent.json", "-c", "gamma")


def run_scenario():
    project, batches = Project(), []
    run_cli("grant", "issue", "agent", "--output", "agent.json", "--circle", "project", "-c", "gamma")
    project.stop_station()
    project.continue_realm()
    run_cli("realm", "accept", "project", "-c", "gamma")
    move_grant = lambda: run_cli("grant", "move", "project", "agent.json", "-c", "gamma")
    if IS_CONTROL:
        move_grant()

    def receive_batch(_, body):
        batches.append(json.loads(body))
        return 200, {}, {}

    def find_text(text):
        return {"forward": text in json.dumps(batches), "tail": text in Path("tail.log").read_text()}

    write_webhook_secret("secret")
    options = ("--url", start_http_server(receive_batch), "--cursor-file", "cursors.json", "--secret-file", "secret")
    start_process(build_cli_command("forward", *options, "--from-start", *AGENT_OPTIONS), "forward.log")
    start_process(build_cli_command("tail", "--all", "--from-start", *AGENT_OPTIONS), "tail.log")
    wait_until(lambda: all(find_text("hello from beta").values()), 30, "both streams deliver the old realm")
    if not IS_CONTROL:
        move_grant()
    run_cli("post", "project", "after the move", *AGENT_OPTIONS)
    wait_until(lambda: all(find_text("after the move").values()), 15)
    return {"forward": True, "tail": True}, find_text("after the move")


run_comparison_case(run_scenario)
