"""The old station returns and commits. A member is shown the omitted commits, and the old realm keeps one history.

Those who have accepted the successor cannot write to the old realm, also after a restart, but can redact and close it.
"""

import json

from harness import invite_person, retry_cli, run_cli, run_comparison_case, run_json
from harness.scenarios.lost_station import Project, read_error_code, read_origin, read_values


def run_scenario():
    project = Project()
    realm = project.realm
    project.gamma.add_person("colleague")
    invite_person("colleague", "project", "alpha")
    project.set_role("project", project.gamma, "admin")
    run_cli("circle", "create", "project/bids", "-c", "gamma")
    run_cli("record", "put", "project", "price", "10", "-c", "alpha")
    post_id = run_json("post", "project", "confidential", "-c", "beta")["event_id"]
    project.stop_station()
    successor = project.continue_realm()

    project.alpha.start_servers()
    retry_cli("record", "put", realm, "price", "20", "--expect", "any", "-c", "alpha")
    retry_cli("record", "put", f"{realm}/bids", "bid", "late", "--expect", "any", "-c", "gamma")
    project.wait_for_members()
    refusal = run_cli("--json", "realm", "accept", "project", "-c", "gamma", check=False)
    review = json.loads(refusal.stdout)
    actual = {
        "refusal": refusal.returncode,
        "omitted": {event["key"]: event["content"]["text"] for event in review["omitted_events"]},
        "is shown as text": "price" in run_cli("realm", "compare", "project", "-c", "gamma").stdout,
        "name after the refusal": run_json("realm", "show", "project", "-c", "gamma")["id"],
    }
    run_cli("realm", "accept", "project", "--allow-differences", "-c", "gamma")
    actual["obstacles"] = list(run_json("realm", "continue", "project", "-c", "gamma")["obstacles"].values())
    run_cli("realm", "continue", "project", "--allow-differences", "-c", "gamma")
    actual["values"] = [read_values(circle, "gamma") for circle in ("project", "project/bids")]
    actual["origins"] = [read_origin("project", "price", "gamma"), read_origin("project/bids", "bid", "gamma")]

    project.gamma.stop_servers()
    project.gamma.start_servers()
    contexts = ("beta", "gamma", "colleague", "alpha")
    actual["posts"] = [read_error_code("post", realm, "late", "-c", context) for context in contexts]
    run_cli("message", "redact", realm, post_id, "-c", "beta")
    # The creator is no longer an owner at the colleague's head.
    project.set_role(realm, project.beta, "writer")
    project.wait_for_members()
    actual["former owner"] = read_error_code("realm", "accept", successor, "--allow-differences", "-c", "colleague")
    project.set_role(realm, project.beta, "owner")
    project.wait_for_members()
    run_cli("realm", "close", realm, "-c", "beta")
    project.wait_for_members()
    views = [run_json("realm", "show", realm, "-c", context) for context in contexts]
    actual["old realm"] = len({view["head"]["commit_hash"] for view in views}), [view["stop_reason"] for view in views]
    expected = {
        "refusal": 3,
        "omitted": {"price": "20", "bid": "late"},
        "is shown as text": True,
        "name after the refusal": realm,
        "obstacles": ["changed"],
        "values": [{"price": "10"}, {"bid": "late"}],
        "origins": [("beta", "superseded", "alpha"), ("gamma", "verified", "gamma")],
        "posts": ["forbidden", "forbidden", None, None],
        "former owner": "forbidden",
        "old realm": (1, [None] * 4),
    }
    return expected, actual


run_comparison_case(run_scenario)
