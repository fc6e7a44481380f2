"""A station recovers from a backup and an archive of 0.3.0, and from its partner, which holds its last commits."""

from harness import open_fixture, run_case
from harness.scenarios.stored_answers import list_problems, remove_tokens


def run_scenario():
    fixture = open_fixture("lifecycle_0_3_0")
    fixture.alpha.start_servers()
    fixture.alpha.restore_backup("alpha.backup")
    fixture.beta.start_servers()
    fixture.alpha.recover_station()
    problems = list_problems(fixture, remove_tokens)
    return not problems, problems


run_case(run_scenario, "every recorded answer, acceptance and revocation is kept")
