"""A newer backup must not revive a lost tenure after its former station has left the consortium.

Promise: B-3. As `newer_backup_revives_tenure_after_release`: alpha and beta lose a transfer to beta, and alpha transfers
its branch to gamma. Alpha is then withdrawn, and beta restores a backup that follows the lost transfer. No recovery has an
override. The control keeps alpha in the consortium.
"""

import json

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    get_doctor_line,
    invite_person,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
    transfer_realm,
    wait_until,
)
from harness.recovery import count_unreported_organizations


def run_scenario():
    alpha, beta, gamma = map(Organization, ["alpha", "beta", "gamma"])
    realm = create_realm("project", "alpha")
    invite_person("beta", "project", "alpha", "--role", "owner")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    beta.nodes[0].run_command("station", "backup", "older.backup")
    transfer_realm(realm, beta.nodes[0], "alpha")
    retry_cli("member", "remove", realm, alpha.person_reference, "-c", "beta")
    beta.nodes[0].run_command("station", "backup", "newer.backup")
    beta.stop_servers()
    alpha.restore_backup("alpha.backup")
    beta.restore_backup("older.backup")
    for organization in alpha, beta:
        organization.recover_station("--wait", 1, check=False)
    for organization in alpha, beta:
        wait_until(lambda node=organization.nodes[0]: count_unreported_organizations(node) == 0, 60, "the reports")
    invite_person("gamma", "project", "alpha")
    transfer_realm(realm, gamma.nodes[0], "alpha")
    retry_cli("post", realm, "at gamma", "-c", "gamma")
    if not IS_CONTROL:
        alpha.stop_servers()
        run_cli("consortium", "withdraw", "alpha")
        for organization in beta, gamma:
            organization.nodes[0].run_command("consortium", "update", "consortium.json")
    beta.restore_backup("newer.backup")
    recovery = beta.recover_station("--wait", 15, check=False)
    posts = {
        name: run_cli("post", realm, f"of {name}", "-c", name, "--json", "--retry-timeout", "3s", check=False)
        for name in ("beta", "gamma")
    }
    heads = {
        organization.name: json.loads(retry_cli("--json", "realm", "show", realm, "-c", organization.name).stdout)
        for organization in (beta, gamma)
        if not posts[organization.name].returncode
    }
    stations = {name: realm_view["head"]["station"][:8] for name, realm_view in heads.items()}
    findings = [get_doctor_line(organization.nodes[0], "realms") for organization in (beta, gamma)]
    return len(set(stations.values())) == 1, (
        f"recover: {summarize_result(recovery)}; the stations that have confirmed a post: {stations}; doctor: {findings}"
    )


run_case(run_scenario, "one station confirms posts")
