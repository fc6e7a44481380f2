"""A full station that has missed 500 revocations of a partner, and has room for them, stores no later one.

`reserved_disk_bytes` exceeds the free space. With `--control` it misses 100.
"""

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.scenarios.full_station import start_with_disk_state
from harness.scenarios.partner_revocations import revoke_new_agents


def run_scenario():
    alpha, beta = (SigningOrganization(name, worker_threads=None) for name in ("alpha", "beta"))
    (node,), owner, person = alpha.nodes, alpha.enrol_person("alice"), beta.enrol_person("bob")
    realm = owner.create_realm()
    owner.add_member(realm, realm.id, person)
    person.commit_batch([person.sign_post(realm, realm.id, b"x")])
    node.stop_server()
    for _ in range(1 if IS_CONTROL else 5):
        revoke_new_agents(person, 100)
    start_with_disk_state(node, owner, realm, is_full=True)
    result = beta.administrator.run_command("grant", "revoke", person.grant_id, "--wait", check=False)
    return result.returncode == 0, f"status {result.returncode}: {result.stderr.strip()}"


run_case(run_scenario, "the next `grant revoke --wait` exits with status 0")
