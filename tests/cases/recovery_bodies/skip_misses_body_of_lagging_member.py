"""`accept-transfer --skip-bodies` loses a body that a member withholds, because it has not applied the transfer.

Gamma holds the body, and denies the realm from before the transfer until after the skip. With `--control` it
applies the transfer, and is stopped until after the skip, so that the takeover cannot end first.
"""

from pathlib import Path

from harness import (
    IS_CONTROL,
    commit_transfers_before_copy,
    create_organization,
    create_realm,
    find_files_with,
    invite_person,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

MARKER = "CONFIRMED-MARKER"


def run_scenario():
    commit_transfers_before_copy()
    (former,), (target,), (holder,), (relay,) = map(create_organization, ["alpha", "beta", "gamma", "delta"])
    realm = create_realm("project", "alpha", "beta", "gamma", "delta")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    invite_person("gamma", "project/private", "alpha")
    run_cli("post", "project/private", MARKER, "-c", "alpha")
    wait_until(lambda: find_files_with(holder.directory, MARKER), 20, "gamma stores the body")
    acceptance = ["station", "accept-transfer", realm, "--output", "acceptance.json", "--config", target.directory]
    retry_cli(*acceptance)
    target.stop_server()
    if not IS_CONTROL:
        holder.restart_server(f'[federation.mirror_policy]\ndenied_realms = ["{realm}"]\nkept_realms = ["{realm}"]\n')
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    head_path = f"/realms/{realm}/head"
    head = former.get_operator_json(head_path)
    wait_until(lambda: relay.get_operator_json(head_path) == head, 30, "delta applies the transfer")
    if IS_CONTROL:
        wait_until(lambda: holder.get_operator_json(head_path) == head, 30, "gamma applies the transfer")
        holder.stop_server()
    former.kill_server()
    target.start_server()
    target.wait_until_ready()
    wait_until(lambda: target.get_operator_json(head_path) == head, 60, "beta applies the transfer")
    retry_cli(*acceptance, "--skip-bodies")
    if IS_CONTROL:
        holder.start_server()

    def has_asked_members():
        log = Path("beta0.log").read_text()
        return "has taken over a realm" in log or "has not applied its transfer" in log

    wait_until(has_asked_members, 120, "beta asks the members")
    holder.restart_server("")
    run_cli("post", realm, "after the transfer", "-c", "delta", "--retry-timeout", "120s")
    options = ["--realm", realm, "--bodies", "-o", "beta.audit", "--config", target.directory]
    absent_count = run_json("audit", "export", *options)["omitted_body_count"]
    return absent_count == 0, f"the new station lacks {absent_count} bodies"


run_case(run_scenario, "the new station has all bodies")
