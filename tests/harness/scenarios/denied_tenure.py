"""Set-up of the cases in which a realm's new station restores an older backup, and then a newer one."""

import json

from harness import create_realm, invite_person, retry_cli, run_cli, run_recovery, transfer_realm


def resume_at_former_station(alpha, beta, invites_after_backup=False):
    """Return a realm that `alpha` has resumed after both have lost its transfer, and its commit count in `newer.backup`."""
    realm = create_realm("project", "alpha", *([] if invites_after_backup else ["beta"]))
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    beta.nodes[0].run_command("station", "backup", "older.backup")
    if invites_after_backup:
        invite_person("beta", "project", "alpha")
    transfer_realm(realm, beta.nodes[0], "alpha")
    retry_cli("post", realm, "at beta", "-c", "beta")
    commit_count = beta.nodes[0].get_operator_json(f"/realms/{realm}/head")["commit_number"] + 1
    beta.nodes[0].run_command("station", "backup", "newer.backup")
    beta.stop_servers()
    alpha.restore_backup("alpha.backup")
    beta.restore_backup("older.backup")
    keys = [organization.certify_key() for organization in (alpha, beta)]
    for wait_seconds in 1, 60:
        for organization, key_path in zip((alpha, beta), keys):
            run_recovery(organization.nodes[0], key_path, "--wait", wait_seconds, check=wait_seconds > 1)
    for _ in range(3):
        retry_cli("post", realm, "at alpha", "-c", "alpha")
    return realm, commit_count


def list_confirming_stations(realm):
    """Post as each organization, and return the stations of the confirmed posts."""
    stations = set()
    for name in "alpha", "beta":
        options = ["-c", name, "--retry-timeout", "5s"]
        if not run_cli("post", realm, f"last of {name}", *options, check=False).returncode:
            stations.add(json.loads(run_cli("--json", "realm", "show", realm, *options).stdout)["head"]["station"][:8])
    return stations
