"""`tail --all` waits without end for a silent station whose realms the mirror policy refuses.

reads.md: `has_all_known_realms` ignores the realms that the mirror policy refuses. The member's only node loses its
floors, and `allowed_stations` does not list the silent station. With `--left-realm` there is no policy, and the
organization has left that station's only realm. `--control` lists the station in `denied_stations`.
"""

import shutil
import sys
import time

from harness import IS_CONTROL, create_organization, create_realm, retry_cli, run_case, run_cli, summarize_result


def run_scenario():
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    own_realm = create_realm("own", "beta")
    station_id, own_id = (member.get_operator_json(f"/realms/{name}/head")["station"] for name in (realm, own_realm))
    policy = f'denied_stations = ["{station_id}"]' if IS_CONTROL else f'allowed_stations = ["{own_id}"]'
    if "--left-realm" in sys.argv:
        run_cli("member", "leave", realm, "-c", "beta")
        policy = ""
    time.sleep(3)
    station.kill_server()
    member.kill_server()
    shutil.rmtree(member.directory / "data/mirror")
    (member.directory / "data/raft/served").unlink()
    member.write_configuration(f"[federation.mirror_policy]\n{policy}\n")
    member.start_server()
    retry_cli("realm", "list", "-c", "beta", timeout_seconds=90)
    result = run_cli("tail", "--all", "--count", 0, "-c", "beta", "--retry-timeout", "20s", check=False)
    return result.returncode == 0, summarize_result(result)


run_case(run_scenario, "`tail --all` starts")
