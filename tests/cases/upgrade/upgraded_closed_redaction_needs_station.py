"""A node whose closed realm got a redaction under version 0.2 cannot refill its mirror from an honest member.

docs/reads.md: after damage to `mirror/` the node reaches its floor "from any sibling or member", whose list "starts with
those that the node has served". The floor of a list that 0.2 began never gets a hash.
"""

import shutil

from harness import open_fixture, read_body_status, run_case, run_cli, start_servers, summarize_result, wait_until

EXPECTED = "the member reads a record within 20 s, from the other member's copy"


def run_scenario():
    fixture = open_fixture("closed_redaction_0_2_0")
    alpha, beta, realm, post_id = fixture.alpha, fixture.beta, fixture.realm, fixture.unredacted_post_id
    start_servers(alpha.nodes + beta.nodes + fixture.gamma.nodes)
    run_cli("message", "redact", realm, post_id, "-c", "alpha")
    is_redacted = lambda context: read_body_status(realm, post_id, context) == "redacted"
    assert wait_until(lambda: is_redacted("beta") and is_redacted("gamma"), 20)
    alpha.stop_servers()
    beta.stop_servers()
    shutil.rmtree(beta.nodes[0].directory / "data/mirror")
    beta.start_servers()
    result = run_cli("record", "get", realm, "key", "-c", "beta", "--retry-timeout", "20s", check=False)
    return result.returncode == 0, summarize_result(result)


run_case(run_scenario, EXPECTED)
