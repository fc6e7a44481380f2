"""A mirror without room must still follow a transfer that it has missed, after its own restart.

Promise: AUTH-8, AUTH-10, OPS-9. The former station has rotated its key since, and is then stopped. The control does not
restart the mirror.
"""

from harness import IS_CONTROL, certify_key, create_organization, run_cli, run_comparison_case, transfer_realm
from harness.scenarios.paused_mirror import PausedMirror


def run_scenario():
    (next_station,) = create_organization("gamma")
    mirror = PausedMirror("gamma")
    transfer_realm(mirror.realm, next_station, "alpha")
    mirror.post_message("at the next station", "gamma")

    def restart_and_redact(event_id):
        if not IS_CONTROL:
            mirror.member.restart_server()
        options = ["-c", "beta", "--retry-timeout", "60s"]
        return run_cli("message", "redact", mirror.realm, event_id, *options, check=False).stderr

    mirror.wait_for_served_head("gamma")
    mirror.station.run_command("station", "install-key", certify_key(mirror.station, "alpha"))
    errors = [restart_and_redact(mirror.own_ids[0])]
    mirror.station.stop_server()
    errors.append(restart_and_redact(mirror.own_ids[1]))
    return ["", ""], errors


run_comparison_case(run_scenario)
