"""The simulation finds no partial or repeated transaction through killed leaders, transfers and partitions."""

from harness import run_case, run_json


def run_scenario():
    options = (
        "--seed 3 --organizations 3 --transaction-rate 60 --kinds kill_leader,realm_transfer,organization_partition"
    )
    report = run_json("check", "simulate", *options.split())
    transaction_count = report["observations"].get("committed_transactions", 0)
    return report["violation_count"] == 0 and transaction_count >= 10, f"{transaction_count} transactions"


run_case(run_scenario, "at least 10 transactions, and no violation")
