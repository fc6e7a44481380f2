"""A copy follows the reservations that its original has changed meanwhile, and is abandoned if it cannot follow a record.

The old station returns during the copy. It writes a reserved key, removes another reservation and, except in the
control, changes a record whose policy excludes the copier. The owner must then close the successor and start again.
"""

from harness import IS_CONTROL, FaultProxy, retry_cli, run_cli, run_comparison_case, run_json, wait_for_head
from harness.scenarios.lost_station import Project, read_error_code, read_values


def run_scenario():
    project, has_changed = Project(), []
    for key in ("approval", "unused"):
        run_cli("record", "reserve", "project", key, "--writer", "@alpha", "-c", "alpha")
    run_cli("record", "put", "project", "price", "ten EUR", "--expect", "absent", "--writer", "@alpha", "-c", "alpha")
    project.stop_station()

    def change_original(_, body):
        if b"ten EUR" not in body or has_changed:
            return
        has_changed.append(True)
        project.alpha.start_servers()
        retry_cli("record", "put", project.realm, "approval", "yes", "--expect", "any", "-c", "alpha")
        run_cli("record", "reserve", project.realm, "unused", "--remove", "-c", "alpha")
        if not IS_CONTROL:
            run_cli("record", "put", project.realm, "price", "20 EUR", "--expect", "any", "-c", "alpha")
        project.wait_for_members()

    proxy = FaultProxy(project.beta.nodes[0], change_original)
    command = ("realm", "continue", "project", "--allow-differences", "--force", "-c", "beta")
    error_code = read_error_code(*command, "--endpoint", proxy.url)
    assert has_changed
    if error_code:
        (abandoned,) = {view["id"] for view in run_json("realm", "list", "-c", "beta")["realms"]} - {project.realm}
        run_cli("realm", "close", abandoned, "-c", "beta")
    result = run_json(*command)
    wait_for_head(result["realm"], project.beta.nodes[0], *project.gamma.nodes)
    actual = {
        "error": error_code,
        "has the name": run_json("realm", "show", "project", "-c", "beta")["id"] == result["realm"],
        "values": read_values(result["realm"], "gamma"),
        "puts": [
            read_error_code("record", "put", result["realm"], key, "x", "--expect", "any", "-c", "gamma")
            for key in ("approval", "unused")
        ],
    }
    expected = {
        "error": None if IS_CONTROL else "invalid_request",
        "has the name": True,
        "values": {"approval": "yes", "price": "ten EUR" if IS_CONTROL else "20 EUR"},
        "puts": ["not_author", None],
    }
    return expected, actual


run_comparison_case(run_scenario)
