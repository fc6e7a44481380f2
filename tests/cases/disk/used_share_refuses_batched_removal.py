"""A station refuses a partner's removal that follows a post beyond its disk share, and the member keeps reading.

With `--control` the removal precedes the post in the request.
"""

import time

from harness import IS_CONTROL, SigningOrganization, run_case, wait_until

ATTEMPT_COUNT = 5


def run_scenario():
    alpha, beta = (
        SigningOrganization("alpha", tables='[storage]\ndisk_budget = "64 MiB"\n', worker_threads=None),
        SigningOrganization("beta", worker_threads=None),
    )
    owner, member = beta.enrol_person("owner"), alpha.enrol_person("member")
    realm = owner.create_realm(station=alpha)
    owner.add_member(realm, realm.id, member)

    def is_share_used():
        results = owner.submit_batch([owner.sign_post(realm, realm.id, b"f" * 16384) for _ in range(16)])
        return "has used its share" in str(results[0]["message"])

    # A checkpoint can free room after the first refusal.
    refusals = []
    wait_until(
        lambda: refusals.append(is_share_used()) or refusals[-20:] == [True] * 20,
        120,
        "a used share",
        interval_seconds=0.1,
    )
    removal = owner.sign_event(realm, realm.id, {"type": "member.remove", "member": member.identity})
    post = owner.sign_post(realm, realm.id, b"x")
    for _ in range(ATTEMPT_COUNT):
        results = owner.submit_batch([removal, post] if IS_CONTROL else [post, removal])
        time.sleep(0.2)
    outcomes = {result["action"]["type"]: result["code"] or result["status"] for result in results}
    read_status = member.fetch_json(f"/v1/realms/{realm.id}/events")[0]
    has_passed = outcomes["member.remove"] == "committed" and read_status == 403
    return has_passed, f"{outcomes}; the member's read has status {read_status}"


run_case(run_scenario, "the removal commits, and the member's read has status 403")
