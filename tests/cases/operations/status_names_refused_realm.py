"""`GET /v1/status` shows a person the id of a realm that they are not in, in `refused_histories`.

A realm is transferred from alpha to beta. Alpha rotates its key while beta is down, and goes offline. Gamma then joins, and
waits for the transfer's confirmation. With --control alpha does not rotate its key.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    get_person_reference,
    invite_person,
    run_case,
    run_cli,
    run_json,
    wait_until,
)


def run_scenario():
    (alpha,), (beta,), (gamma,) = (create_organization(name) for name in ("alpha", "beta", "gamma"))
    run_cli(
        "grant", "issue", "outsider", "--credential", "gamma-admin.json", "-o", "outsider.json", "--endpoint", gamma.url
    )
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha", "--role", "owner")
    beta.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    run_cli("post", "project", "first commit of the new station", "-c", "beta")
    beta.stop_server()
    if not IS_CONTROL:
        alpha.run_command("station", "request-key", "--output", "request.json")
        run_cli("station", "certify", "request.json", "--root-key", "alpha-keys/root.key", "--output", "key.json")
        alpha.run_command("station", "install-key", "key.json")
    time.sleep(4)
    alpha.stop_server()
    beta.start_server()
    beta.wait_until_ready()
    run_cli("invite", get_person_reference("gamma"), realm, "-c", "beta")

    def get_status():
        return run_cli("status", "--json", "--credential", "outsider.json", "--endpoint", gamma.url).stdout

    is_shown = wait_until(lambda: realm in get_status(), 15)
    return not is_shown, f"the realm's id is in the status of a person who is not in it: {is_shown}"


run_case(run_scenario, "the status names only the caller's realms")
