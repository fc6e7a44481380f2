"""The simulation finds no ignored policy and no second claim through killed leaders, transfers and partitions."""

from harness import run_case, run_json


def run_scenario():
    options = "--seed 3 --organizations 3 --task-rate 100 --kinds kill_leader,realm_transfer,organization_partition"
    report = run_json("check", "simulate", *options.split())
    action_count = report["observations"].get("committed_task_actions", 0)
    return report["violation_count"] == 0 and action_count >= 10, f"{action_count} actions on tasks"


run_case(run_scenario, "at least 10 actions on tasks, and no violation")
