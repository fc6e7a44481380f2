"""After a disk loss, a node that denies a realm refuses every realm list for 30 s after each start.

The station reports the denied realm's head, which the node never fetches. The list must still be marked as incomplete,
because the node cannot know who is in that realm. `--control` keeps the node's disk.
"""

import shutil

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result

EXPECTED = "within 20 s the node lists the local realm, and after a disk loss says that the list is incomplete"


def run_scenario():
    Organization("alpha")
    beta = Organization("beta", 3)
    denied_realm = create_realm("denied", "alpha", "beta", is_accepted=False)
    beta.add_person("carol")
    create_realm("local", "beta", "carol", is_accepted=False)
    for node in beta.nodes:
        node.stop_server()
        with open(node.directory / "node.toml", "a") as config_file:
            config_file.write(f'[federation.mirror_policy]\ndenied_realms = ["{denied_realm}"]\n')
        if node is beta.nodes[-1] and not IS_CONTROL:
            shutil.rmtree(node.directory / "data")
        node.start_server()
        node.wait_until_ready()
    endpoint = ("--endpoint", beta.nodes[-1].url)
    result = run_cli("realm", "list", "-c", "carol", *endpoint, "--retry-timeout", "20s", check=False)
    is_marked = IS_CONTROL or "incomplete" in result.stdout + result.stderr
    return "local" in result.stdout and is_marked, f"{summarize_result(result)}; {result.stdout}"


run_case(run_scenario, EXPECTED)
