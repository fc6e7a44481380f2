"""The consortium withdraws beta, whose `doctor` must then fail. The control withdraws nobody."""

from harness import IS_CONTROL, Organization, run_case, run_cli, wait_until


def run_scenario():
    alpha, beta = Organization("alpha").nodes[0], Organization("beta").nodes[0]
    if not IS_CONTROL:
        run_cli("consortium", "withdraw", "beta")

    def is_withdrawal_reported(node):
        doctor = node.run_command("doctor", check=False)
        failures = [line for line in doctor.stdout.splitlines() if line.startswith("failure")]
        return doctor.returncode == 1 and any("withdrawn" in line for line in failures)

    alpha.run_command("consortium", "update", "consortium.json")
    results = {
        "beta, by refusals": wait_until(lambda: is_withdrawal_reported(beta) != IS_CONTROL, 15),
        "not alpha": not is_withdrawal_reported(alpha),
    }
    alpha.stop_server()
    beta.run_command("consortium", "update", "consortium.json", check=False)
    results["beta, by its directory"] = is_withdrawal_reported(beta) != IS_CONTROL
    return all(results.values()), results


run_case(run_scenario, "doctor fails only at a withdrawn organization")
