"""An idle transferred realm never opens after a recovery that has skipped its former station, although that returns.

beta takes a realm over after its backup. It is restored while alpha, the former station, is down, and alpha then returns.
`--control` leaves alpha running.
"""

from pathlib import Path

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result, wait_until

EXPECTED = "within 30 s of the end of the recovery, the realm takes a post"


def run_scenario():
    alpha, beta, gamma = map(Organization, ["alpha", "beta", "gamma"])
    node = beta.nodes[0]
    realm = create_realm("project", "alpha", "beta", "gamma", is_accepted=False)
    run_cli("circle", "create", f"{realm}/private", "-c", "alpha")
    run_cli("post", f"{realm}/private", "private message", "-c", "alpha")
    node.run_command("station", "backup", "beta.backup")
    node.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    assert wait_until(lambda: "has taken over a realm" in Path("beta0.log").read_text(), 30)
    assert wait_until(lambda: "realm.transfer" in run_cli("events", realm, "--json", "-c", "gamma").stdout, 30)
    if not IS_CONTROL:
        alpha.stop_servers()
    beta.restore_backup("beta.backup")
    recovery = beta.recover_station("--wait", 8, "--skip-unreachable", check=False)
    if not IS_CONTROL:
        alpha.start_servers()
    has_recovered = wait_until(lambda: not node.get_operator_json("/station/status")["recovery"], 40)
    post = run_cli("post", realm, "after the recovery", "-c", "gamma", check=False)
    doctor = node.run_command("doctor", check=False)
    return post.returncode == 0, (
        f"recover: status {recovery.returncode}; the recovery has ended: {has_recovered}; "
        f"the post: {summarize_result(post)}; doctor: status {doctor.returncode}"
    )


run_case(run_scenario, EXPECTED)
