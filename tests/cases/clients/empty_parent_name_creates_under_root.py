"""`circle create "project/$PARENT/child"` with an empty variable creates the circle under the root circle.

The control names the parent.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("circle", "create", "project/parent")
    paths = ["project//child", "project/parent//child", "project//parent/child", "project/parent/", "project/"]
    for path in ["project/parent/other"] if IS_CONTROL else paths:
        run_cli("circle", "create", path, check=False)
    circle_count = len(run_json("circle", "list", "project")["circles"])
    return circle_count == 2 + IS_CONTROL, f"{circle_count} circles"


run_case(run_scenario, "a path with an empty name creates no circle")
