"""After `person offboard --new-owner`, a child circle that the person alone owned keeps its members and has no admin.

Nobody can ever add or remove a member there, change a role, redact another's message or override a hold, and the command
does not mention it. In the control the new owner is an owner of the child circle beforehand.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json

EXPECTED = "a remaining member can manage the child circle afterwards, or the command refuses or names the circle"


def run_scenario():
    alpha = Organization("alpha")
    bob, carol = alpha.add_person("bob"), alpha.add_person("carol")
    realm = create_realm("project", "alpha", "bob", "carol", is_accepted=False)
    circle = run_cli("circle", "create", "project/team", "-c", "alpha").stdout.split()[2]
    path = f"{realm}/team"
    run_cli("invite", bob, path, "--role", "owner" if IS_CONTROL else "writer", "-c", "alpha")
    run_cli("invite", carol, path, "-c", "alpha")
    message = run_json("post", path, "personal data", "-c", "alpha")["event_id"]
    result = run_cli("person", "offboard", "alpha", "--new-owner", "bob", "-c", "alpha-admin", check=False)
    attempts = {
        "redact": ["message", "redact", path, message],
        "set-role": ["member", "set-role", path, carol, "admin"],
        "remove": ["member", "remove", path, carol],
    }
    results = {name: run_cli(*arguments, "-c", "bob", check=False) for name, arguments in attempts.items()}
    assert all(attempt.returncode in (0, 3) for attempt in results.values()), results
    is_reported = result.returncode != 0 or any(
        text in result.stdout + result.stderr for text in (circle[:8], "team", "remains")
    )
    actual = (
        f"offboard exited with status {result.returncode} and printed {result.stdout!r}; as the realm's new owner: "
        + ", ".join(f"{name} exited with status {attempt.returncode}" for name, attempt in results.items())
    )
    return is_reported or results["redact"].returncode == results["remove"].returncode == 0, actual


run_case(run_scenario, EXPECTED)
