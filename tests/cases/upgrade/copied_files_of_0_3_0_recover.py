"""A station recovers from a copy of a data directory of 0.3.0, which counts as a restored disk."""

import shutil

from harness import open_fixture, run_case, wait_until
from harness.scenarios.stored_answers import list_problems, remove_tokens


def run_scenario():
    fixture = open_fixture("lifecycle_0_3_0")
    (node,) = fixture.alpha.nodes
    original_directory = node.data_directory.rename(node.directory / "original-data")
    shutil.copytree(original_directory, node.data_directory)
    fixture.alpha.start_servers()
    fixture.beta.start_servers()
    wait_until(lambda: node.get_replica_status().get("needs_forced_recovery"), 30, "the detection of the copy")
    fixture.alpha.recover_station()
    problems = list_problems(fixture, remove_tokens)
    return not problems, problems


run_case(run_scenario, "every recorded answer, acceptance and revocation is kept")
