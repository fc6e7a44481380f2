"""If an organization is named like an email domain, `person offboard EMAIL` revokes another person and reports success.

`bob@acme.com` is read as the person `bob` of the organization `acme.com`, and the person with that whole name is never tried.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json


def run_scenario():
    organization = "acme" if IS_CONTROL else "acme.com"
    create_organization(organization, worker_threads=None)
    options = ["-c", organization, "--credential", f"{organization}-admin.json"]
    run_cli("grant", "issue", "bob@acme.com", "-o", "enrolled.json", *options)
    run_cli("realm", "create", "project", "-c", organization)
    invite_status = run_cli("invite", "bob@acme.com", "project", "-c", organization, check=False).returncode
    run_cli("grant", "issue", "bob", "-o", "other.json", *options)
    offboard_status = run_cli("person", "offboard", "bob@acme.com", *options, check=False).returncode
    live_names = [
        grant["name"] for grant in run_json("grant", "list", *options)["grants"] if grant["name"].startswith("bob")
    ]
    return invite_status == 0 and "bob" in live_names, (
        f"invite bob@acme.com (before `bob` exists): exit status {invite_status}; offboard bob@acme.com: exit status {offboard_status}; still live: {live_names}"
    )


run_case(
    run_scenario,
    "the invitation succeeds; the offboarding revokes bob@acme.com or fails as ambiguous, and `bob` stays live",
)
