"""A node without floors must wait for a silent station that it has mirrored, but only until that station is denied.

Nobody accepts the realm, so only the mirror's scan records its station. The control leaves the station running.
"""

import shutil
import time

from harness import IS_CONTROL, create_organization, create_realm, get_person_reference, retry_cli, run_case, run_cli


def run_scenario():
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta")
    realm = create_realm("project", "alpha")
    run_cli("invite", get_person_reference("beta"), realm, "-c", "alpha")
    retry_cli("events", realm, "-c", "beta")
    station_id = member.get_operator_json(f"/realms/{realm}/head")["station"]
    time.sleep(5)
    if not IS_CONTROL:
        station.kill_server()
    member.kill_server()
    shutil.rmtree(member.directory / "data/mirror")
    (member.directory / "data/raft/served").unlink()

    def get_tail_status():
        retry_cli("realm", "list", "-c", "beta", timeout_seconds=90)
        return run_cli("tail", "--all", "--count", 0, "-c", "beta", "--retry-timeout", "3s", check=False).returncode

    member.start_server()
    statuses = [get_tail_status()]
    member.restart_server(f'[federation.mirror_policy]\ndenied_stations = ["{station_id}"]\n')
    statuses.append(get_tail_status())
    return statuses == [0 if IS_CONTROL else 6, 0], f"exit statuses before and after the denial: {statuses}"


run_case(run_scenario, "`tail --all` is unavailable until the silent station is denied")
