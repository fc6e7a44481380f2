"""`events --until HH:MM:SS` takes a time of day for an age, and silently omits the events before that time.

The control passes the same instant with its date.
"""

import datetime

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result

EXPECTED = "the post is listed, or the value is refused with status 2"


def run_scenario():
    Organization("alpha")
    run_cli("context", "use", "alpha")
    create_realm("project", "alpha")
    run_cli("post", "project", "hello")
    bound = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=30)
    text = bound.strftime("%Y-%m-%dT%H:%M:%S" if IS_CONTROL else "%H:%M:%S")
    result = run_cli("events", "project", "--until", text, check=False)
    return result.returncode == 2 or "hello" in result.stdout, f"--until {text}: {summarize_result(result)}"


run_case(run_scenario, EXPECTED)
