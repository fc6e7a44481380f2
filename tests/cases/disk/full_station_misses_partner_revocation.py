"""After 30,000 revocations of a partner, a full station does not store that partner's next one.

`--control` omits the earlier revocations.
"""

from harness import run_case
from harness.scenarios.partner_revocations import create_full_station, revoke_agents


def run_scenario():
    _, person = create_full_station()
    revoke_agents(person)
    result = person.organization.administrator.run_command("grant", "revoke", person.grant_id, "--wait", check=False)
    return result.returncode == 0, f"status {result.returncode}: {result.stderr.strip()}"


run_case(run_scenario, "`grant revoke --wait` exits with status 0")
