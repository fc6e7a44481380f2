"""A key that a person got while their offboarding was lost answers `unknown_grant` once a partner returns it.

Promise: AUTH-15. The remedy for that error would restore the person. The control offboards after the recovery.
"""

from harness import IS_CONTROL, Organization, create_realm, run_cli, run_comparison_case, run_json, wait_until

ADMINISTRATOR = ["-c", "alpha-admin"]


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    create_realm("project", "beta", "alpha")
    alpha.add_person("leaver")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    if not IS_CONTROL:
        run_cli("person", "offboard", "leaver", "--wait", *ADMINISTRATOR)
    beta.stop_servers()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station("--skip-unreachable", "--skip-revocations", "--wait", 3)
    public_key = run_json("key", "generate", "new.json")["public_key"]
    run_cli("person", "rotate-key", "leaver", "--public-key", public_key, "-o", "new.bundle", *ADMINISTRATOR)
    run_cli("key", "install", "new.json", "new.bundle")
    run_cli("grant", "issue", "worker", "-o", "worker.json", "--credential", "new.json")
    beta.start_servers()
    if IS_CONTROL:
        run_cli("person", "offboard", "leaver", *ADMINISTRATOR)

    def list_grants(path):
        return run_cli("grant", "list", "--credential", path, check=False)

    wait_until(lambda: list_grants("new.json").returncode, 40)
    return [True, True], ["grant_revoked" in list_grants(path).stderr for path in ("new.json", "worker.json")]


run_comparison_case(run_scenario)
