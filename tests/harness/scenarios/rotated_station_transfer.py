"""The steps that `realm_list_omits_transferred_realm.py` and `transferred_mirror_needs_station.py` share."""

import time

from harness import IS_CONTROL, create_organization, create_pending_realm, run_cli, run_json, wait_until


def transfer_to_rotated_station():
    """Transfer a realm from alpha to beta, which has rotated its key unless IS_CONTROL. Gamma is a member and stays idle."""
    _, (beta,), (gamma,) = (create_organization(name, worker_threads=None) for name in ("alpha", "beta", "gamma"))
    realm, _ = create_pending_realm()
    identity = run_json("whoami", "-c", "gamma")["identity"]
    carol = f"{identity['person']}@gamma" if isinstance(identity, dict) else identity
    wait_until(
        lambda: run_cli("invite", carol, realm, "-c", "alpha", check=False).returncode == 0,
        30,
        "alpha knows gamma",
        interval_seconds=0.1,
    )
    if not IS_CONTROL:
        beta.run_command("station", "request-key", "--output", "request.json")
        run_cli("station", "certify", "request.json", "--root-key", "beta-keys/root.key", "--output", "key.json")
        beta.run_command("station", "install-key", "key.json")
    wait_until(
        lambda: run_cli("events", realm, "-c", "gamma", check=False).returncode == 0,
        30,
        "gamma serves the realm",
        interval_seconds=0.1,
    )
    beta.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    run_cli("post", realm, "after the transfer", "-c", "alpha")
    time.sleep(10)
    return beta, gamma, realm
