"""`forward` delivers the events of a realm that has a generation, such as a successor.

Promise: HOOK-1. Trigger: a batch begins with the generation's first event, whose cursor has no valid predecessor. The
control does not continue the realm.
"""

import json
from pathlib import Path

from harness import IS_CONTROL, build_cli_command, run_cli, run_comparison_case, start_process, wait_until
from harness.scenarios.lost_station import Project
from harness.scenarios.reports_support import start_http_server, write_webhook_secret


def run_scenario():
    project, texts = Project(), []
    run_cli("circle", "create", "project/team", "-c", "beta")
    run_cli("record", "put", "project", "key", "value", "-c", "beta")
    if not IS_CONTROL:
        project.stop_station()
        project.continue_realm()
        run_cli("realm", "accept", "project", "-c", "beta")
    run_cli("post", "project", "last", "-c", "beta")

    def receive_batch(_, body):
        posts = [event for event in json.loads(body)["events"] if event["action"]["type"] == "message.post"]
        texts.extend(post["content"]["text"] for post in posts)
        return 200, {}, {}

    write_webhook_secret("secret")
    options = ["--url", start_http_server(receive_batch), "--cursor-file", "cursors.json", "--secret-file", "secret"]
    command = build_cli_command("forward", *options, "--from-start", "--batch-size", 1, "-c", "beta")
    process = start_process(command, "forward.log")
    wait_until(lambda: "last" in texts or process.poll() is not None, 60, "the last delivery or the command's exit")
    return (True, None), ("last" in texts, process.poll() and Path("forward.log").read_text())


run_comparison_case(run_scenario)
