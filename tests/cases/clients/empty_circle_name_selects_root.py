"""`REALM/$CIRCLE` with an empty variable selects the root circle, also in commands that give access.

`invite` then makes the guest a writer of the root circle without its content check, and `grant issue --descendants`
delegates the whole realm. cli.md gives `REALM/` a meaning only for `events` and `tail`. The control names the circle.
"""

from harness import IS_CONTROL, create_organization, get_person_reference, run_case, run_cli, run_json, wait_until


def run_scenario():
    create_organization("alpha", worker_threads=None)
    create_organization("beta", worker_threads=None)
    realm_id = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    for name in ("vendor", "internal"):
        run_cli("circle", "create", f"project/{name}", "-c", "alpha")
    run_cli("post", "project", "root secret", "-c", "alpha")
    run_cli("post", "project/internal", "internal secret", "-c", "alpha")
    path = "project/" + ("vendor" if IS_CONTROL else "")
    invitation = run_cli("invite", get_person_reference("beta"), path, "-c", "alpha", check=False)
    options = ["--circle", path, "--descendants", "--output", "agent.json", "-c", "alpha"]
    run_cli("grant", "issue", "agent", *options, check=False)
    if invitation.returncode == 0:
        wait_until(
            lambda: run_cli("events", realm_id, "-c", "beta", check=False).returncode == 0,
            30,
            "the mirror",
            interval_seconds=0.1,
        )
    guest_output = run_cli("events", realm_id, "-c", "beta", check=False).stdout
    agent_output = run_cli("events", realm_id, "-c", "alpha", "--credential", "agent.json", check=False).stdout
    leaks = {"guest": "root secret" in guest_output, "agent": "internal secret" in agent_output}
    return not any(leaks.values()), f"reads a secret: {leaks}"


run_case(run_scenario, "neither the guest nor the agent reads another circle")
