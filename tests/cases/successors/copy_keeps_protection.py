"""A successor keeps protections, reservations, the maximum hold, the order of a queue and its dead tasks."""

from harness import run_cli, run_comparison_case, run_json, wait_until
from harness.scenarios.lost_station import Project, read_error_code, read_origin


def run_scenario():
    project = Project()
    for key, policy in {
        "approval": ("--writer", "@gamma", "--immutable"),
        "shared": ("--writer", "@gamma", "--writer", "@beta", "--no-agents"),
        "unwritten": ("--writer", "@gamma"),
    }.items():
        run_cli("record", "reserve", "project", key, *policy, "-c", "alpha")
    for key, *policy in (
        ("approval",),
        ("shared",),
        ("owned", "--writer", "@gamma"),
        ("order", "--immutable"),
        ("erased", "--immutable"),
        *((f"task/{name}",) for name in ("dead", "z", "a", "m")),
    ):
        run_cli("record", "put", "project", key, "value", "--expect", "absent", *policy, "-c", "gamma")
    project.wait_for_members()
    run_cli("record", "erase", "project", "erased", "-c", "gamma")
    run_cli("circle", "set-max-hold", "project", "1h", "-c", "alpha")
    claim = ("task", "claim-next", "project", "--prefix", "task/")
    run_cli(*claim, "--hold", "1s", "--max-attempts", 1, "-c", "alpha")
    project.stop_station()

    project.continue_realm()
    actual = {"erased value is shown": read_error_code("realm", "accept", "project", "-c", "gamma")}
    review = run_json("realm", "accept", "project", "--allow-differences", "-c", "gamma")
    differences = review["continuation"]["circles"][0]["differences"]
    put = lambda key, context: read_error_code("record", "put", "project", key, "x", "--expect", "any", "-c", context)
    keys = ("approval", "order", "erased", "owned", "unwritten", "shared")
    list_dead_keys = lambda: [it["key"] for it in run_json("task", "list-dead", "project", "-c", "gamma")["records"]]
    actual |= {
        "differences": [differences["changed_record_count"], differences["changed_policy_count"]],
        "origin": read_origin("project", "approval", "gamma"),
        "copier": [put(key, "beta") for key in keys],
        "writer": [put(key, "gamma") for key in keys],
        "reservation": run_json("record", "reserve", "project", "shared", "-c", "gamma")["reservation"] is not None,
        "hold": read_error_code("record", "put", "project", "held", "x", "--hold", "2h", "-c", "gamma"),
        "dead": wait_until(list_dead_keys, 30),
        "queue": [run_json(*claim, "--hold", "10m", "-c", "beta")["key"] for _ in range(3)],
    }
    expected = {
        "erased value is shown": "forbidden",
        "differences": [1, 0],
        "origin": ("beta", "verified", "gamma"),
        "copier": ["not_author"] * 5 + [None],
        "writer": ["not_author"] * 3 + [None] * 3,
        "reservation": True,
        "hold": "limit_exceeded",
        "dead": ["task/dead"],
        "queue": ["task/z", "task/a", "task/m"],
    }
    return expected, actual


run_comparison_case(run_scenario)
