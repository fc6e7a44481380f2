"""`audit verify` accepts an export that a copy of a station certified after the station had retired that key.

The copy is made before the rotation, so only `--head` can expose it. The control exports from the genuine
station, which lacks the copy's post.
"""

import json
import shutil

from harness import IS_CONTROL, Node, Organization, create_realm, run_case, run_cli, run_json, summarize_result

EXPECTED = "only a file that ends at --head passes, no unconfirmed post is printed, and no --head is reported"


def run_scenario():
    alpha = Organization("alpha")
    original, copy = alpha.nodes[0], Node("alpha-copy")
    realm = create_realm("project", "alpha")
    common_head = run_json("realm", "show", realm, "-c", "alpha")["head"]["commit_hash"]
    original.stop_server()
    code = json.loads(original.run_command("node", "begin-move", "--json").stdout)["code"]
    shutil.copytree(original.directory, copy.directory)
    for node in (original, copy):
        node.run_command("node", "finish-move", code)
    original.start_server()
    original.wait_until_ready()
    original.run_command("station", "install-key", alpha.certify_key())
    event_id = run_json("post", realm, "genuine post", "-c", "alpha")["event_id"]
    head = run_json("realm", "show", realm, "-c", "alpha")["head"]["commit_hash"]
    if not IS_CONTROL:
        # The copy listens at the original's ports.
        original.stop_server()
        copy.start_server()
        copy.wait_until_ready()
        event_id = run_json("post", realm, "forged post", "-c", "alpha")["event_id"]
    run_cli("audit", "export", "--realm", realm, "--bodies", "-o", "project.audit", "-c", "alpha")
    run_cli("audit", "prove", event_id, "--realm", realm, "-o", "event.proof", "-c", "alpha")
    failures = []
    for command in ["verify", "project.audit"], ["events", "project.audit"], ["verify", "event.proof"]:
        result = run_cli("audit", *command, "--realm", realm)
        if "unconfirmed" not in result.stdout + result.stderr:
            failures.append(f"{command} does not report the unconfirmed head")
        for trusted_hash, expected_status in (head, int(not IS_CONTROL)), (common_head, 1):
            result = run_cli("audit", *command, "--realm", realm, "--head", trusted_hash, check=False)
            if result.returncode != expected_status or "forged post" in result.stdout:
                failures.append(f"{command}: {summarize_result(result)}")
    return not failures, failures


run_case(run_scenario, EXPECTED)
