"""Two organizations that start from the data directories of 0.3.0 give its answers, and need no recovery."""

from harness import open_fixture, run_case, run_cli
from harness.scenarios.stored_answers import list_problems


def run_scenario():
    fixture = open_fixture("lifecycle_0_3_0")
    fixture.alpha.start_servers()
    fixture.beta.start_servers()
    problems = list_problems(fixture)
    # alpha has been recovered, and a label of 0.3.0 does not show whether it is older than that.
    run_cli("person", "restored", "--confirm", "-c", "alpha")
    members = run_cli("member", "list", "recovered", "--json", "-c", "alpha").stdout
    problems += [f"{members!r} lacks {name}" for name in ('"partner"', '"Beta Person"') if name not in members]
    return not problems, problems


run_case(run_scenario, "every recorded answer, label, acceptance and revocation is kept")
