"""A key epoch comes from the clock, so a wrong clock must yield neither a repeated epoch nor one from the future.

`--control` gives the root key's machine the right time.
"""

import json
import subprocess

from harness import BINARY, IS_CONTROL, create_organization, create_realm, run_case, run_recovery


def run_scenario():
    (node,) = create_organization("alpha")
    node.run_command("station", "request-key", "--output", "request.json")

    def certify_request(path, offset, *options):
        clock = [] if IS_CONTROL else ["faketime", "-f", offset]
        arguments = ["station", "certify", "request.json", "--root-key", "alpha-keys/root.key", "--output", path]
        command = [*clock, BINARY, *arguments, *options, "--json"]
        return subprocess.run(list(map(str, command)), capture_output=True, text=True)

    def get_counter(result):
        return json.loads(result.stdout)["key_epoch"]["counter"]

    counters = [get_counter(certify_request(f"key-{index}.json", "+0")) for index in range(3)]
    results = {
        "behind": certify_request("behind.json", "-1h"),
        "before 2025": certify_request("early.json", "-20y"),
    }
    assert certify_request("ahead.json", "+1d").returncode == 0
    if not IS_CONTROL:
        results["recover ahead"] = run_recovery(node, "ahead.json", check=False)
    results["install ahead"] = node.run_command("station", "install-key", "ahead.json", check=False)
    refusals = {name: result.returncode != 0 and "clock" in result.stderr for name, result in results.items()}
    assert certify_request("explicit.json", "-20y", "--counter", counters[-1] + 1000).returncode == 0
    node.run_command("station", "install-key", "explicit.json")
    create_realm("project", "alpha")
    has_passed = counters == sorted(set(counters)) and set(refusals.values()) == {not IS_CONTROL}
    return has_passed, f"counters {counters}, refusals {refusals}"


run_case(run_scenario, "three keys of one request have rising epochs, each wrong clock is named, and --counter works")
