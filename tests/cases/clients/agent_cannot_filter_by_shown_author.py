"""An agent cannot select events by the author that they show: a label gives `not_found`, a short id `out_of_scope`.

Promise: cli.md, "Names" (`LABEL@ORGANIZATION`, for "you and your agents"); `events --help` ("as the events show it").
The control uses the person's credential.
"""

import json

from harness import (
    IS_CONTROL,
    create_organization,
    create_shared_realm,
    get_person_reference,
    run_case,
    run_cli,
    wait_until,
)

EXPECTED = "both references select the one post"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    create_organization("beta", worker_threads=None)
    create_shared_realm("project")
    guest = get_person_reference("beta")
    run_cli("circle", "create", "project/tasks", "-c", "alpha")
    run_cli("invite", guest, "project/tasks", "-c", "alpha")
    wait_until(
        lambda: run_cli("post", "project/tasks", "done", "-c", "beta", check=False).returncode == 0,
        30,
        "the post",
        interval_seconds=0.1,
    )
    run_cli("person", "label", guest, "bob", "-c", "alpha")
    run_cli("grant", "issue", "worker", "--circle", "project/tasks", "-o", "worker.json", "-c", "alpha")
    options = ["-c", "alpha", "--credential", "alpha.json" if IS_CONTROL else "worker.json"]
    outcomes = {}
    for path, author in (("project/tasks", "bob@beta"), ("project", f"{guest[:12]}@beta")):
        result = run_cli("--json", "events", path, "--author", author, *options, check=False)
        outcomes[author] = json.loads(result.stderr)["error"]["code"] if result.returncode else "done" in result.stdout
    return all(outcome is True for outcome in outcomes.values()), outcomes


run_case(run_scenario, EXPECTED)
