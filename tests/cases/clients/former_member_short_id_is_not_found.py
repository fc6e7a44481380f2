"""`events --author` refuses the author that `events` shows, once that person has left the realm.

The control's author stays a member.
"""

from harness import IS_CONTROL, create_organization, create_shared_realm, run_case, run_cli

EXPECTED = "the author's message is printed"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    create_organization("beta", worker_threads=None)
    create_shared_realm("project")
    if not IS_CONTROL:
        run_cli("member", "leave", "project", "-c", "beta")
    author = run_cli("events", "project", "--action", "message.post", "-c", "alpha").stdout.splitlines()[1].split()[2]
    result = run_cli("events", "project", "--author", author, "-c", "alpha", check=False)
    return "hello" in result.stdout, f"--author {author}: status {result.returncode} {result.stderr.strip()}"


run_case(run_scenario, EXPECTED)
