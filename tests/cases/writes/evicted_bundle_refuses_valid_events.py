"""An organization refuses its own agents' valid events, and retries of committed ones, with `unknown_evidence`.

The agents' chains have long scope lists, so the bundles of one request exceed the cache's 128 MiB for
large chains. The leader loads them without a pin, and the later ones evict the earlier ones before the
events are verified. With `--control` the chains have no scope lists.
"""

import secrets
from collections import Counter

from harness import IS_CONTROL, SigningOrganization, run_case

AGENT_COUNT = 1536


def run_scenario():
    alpha = SigningOrganization("alpha", worker_threads=None)
    issuer = alice = alpha.enrol_person("alice")
    realm = alice.create_realm()
    scope = {
        "realms": [realm.id] + [secrets.token_hex(32) for _ in range(255)],
        "circles": [{"circle": realm.id, "include_descendants": True}] * 256,
    }
    while issuer.grant["delegation_depth"] > 1:
        (issuer,) = issuer.issue_agents(1, None if IS_CONTROL else scope)
    agents = [agent for _ in range(AGENT_COUNT // 128) for agent in issuer.issue_agents(128)]
    events = [agent.sign_post(realm, realm.id, b"hello") for agent in agents]
    first_results, retry_results = alice.submit_batch(events), alice.submit_batch(events)
    refusals = Counter(result["code"] for result in first_results if result["status"] == "refused")
    retry_refusals = Counter(
        retry["code"]
        for first, retry in zip(first_results, retry_results)
        if (first["status"], retry["status"]) == ("committed", "refused")
    )
    return (
        not refusals and not retry_refusals,
        f"of {AGENT_COUNT} valid events, refused: {dict(refusals)}; committed and then refused on a retry: {dict(retry_refusals)}",
    )


run_case(run_scenario, "no valid event is refused, and a retry of a committed event gets its receipt")
