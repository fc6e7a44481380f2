"""A read at a member waits for a lost commit, whose number the next succession takes.

If the new offset is lower, the cursor then decodes to a commit far beyond the head. The page ignored `--before`, and
listed and counted the events of the new history. Offsets are random, so alpha recovers until one is lower than the
previous one. The control reads after the succession.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, run_json, summarize_result

# After 1 s, a waiting read asks the station for the generation, and no longer needs the succession.
SUCCESSION_DELAY_SECONDS = 0.4


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    realm = create_realm("project", "alpha", "beta")

    def post_message(text):
        return int(run_json("post", realm, text, "-c", "alpha")["cursor"].split(".")[0])

    def wait_for_mirror(commit):
        retry_cli("events", realm, "--after", f"{commit}.0", "-c", "beta")

    commit = post_message("kept")
    while True:
        wait_for_mirror(commit)
        alpha.nodes[0].run_command("station", "backup", f"alpha-{commit}.backup")
        beta.stop_servers()
        lost_commit = post_message("lost")
        alpha.restore_backup(f"alpha-{commit}.backup")
        beta.start_servers()
        alpha.recover_station()
        if IS_CONTROL:
            wait_for_mirror(post_message("before the read"))
        with ThreadPoolExecutor() as executor:
            read = executor.submit(run_cli, "events", realm, "--before", f"{lost_commit}.1", "-c", "beta", check=False)
            time.sleep(SUCCESSION_DELAY_SECONDS)
            commit = post_message("recovered")
        page = read.result()
        if page.returncode == 0 or commit < lost_commit:
            return page.returncode != 0, f"events --before {lost_commit}.1: {summarize_result(page)}"


run_case(run_scenario, "a read with a lost cursor in --before fails")
