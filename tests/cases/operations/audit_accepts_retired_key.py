"""`audit verify` accepts an export that a copy of a station certified after the station had retired that key.

The copy is made before the rotation, so its log has no trace of the new key. The control exports from the genuine
station, which lacks the copy's post.
"""

import json
import shutil

from harness import IS_CONTROL, Node, Organization, create_realm, run_case, run_cli

EXPECTED = "no export with the post that only the retired key has certified passes the verification"


def run_scenario():
    alpha = Organization("alpha")
    original, copy = alpha.nodes[0], Node("alpha-copy")
    realm = create_realm("project", "alpha")
    original.stop_server()
    code = json.loads(original.run_command("node", "begin-move", "--json").stdout)["code"]
    shutil.copytree(original.directory, copy.directory)
    for node in (original, copy):
        node.run_command("node", "finish-move", code)
    original.start_server()
    original.wait_until_ready()
    original.run_command("station", "install-key", alpha.certify_key())
    if not IS_CONTROL:
        # The copy listens at the original's ports.
        original.stop_server()
        copy.start_server()
        copy.wait_until_ready()
        run_cli("post", realm, "forged post", "-c", "alpha")
    run_cli("audit", "export", "--realm", realm, "--bodies", "-o", "project.audit", "-c", "alpha")
    result = run_cli("audit", "events", "project.audit", "--realm", realm, check=IS_CONTROL)
    has_post = "forged post" in result.stdout
    return result.returncode != 0 or not has_post, f"status {result.returncode}; the export has the post: {has_post}"


run_case(run_scenario, EXPECTED)
