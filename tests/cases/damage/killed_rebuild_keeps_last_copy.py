"""A member is killed repeatedly during the rebuild of a mirror that has the only copy of a realm. It must lose no body."""

import time

from harness import (
    count_body_statuses,
    create_organization,
    create_realm,
    post_filler,
    run_comparison_case,
    wait_for_head,
    wait_until,
)
from harness.scenarios.mirror_damage import damage_mirror_files


def run_scenario():
    (station,), (member,) = map(create_organization, ("alpha", "beta"))
    realm = create_realm("project", "alpha", "beta")
    post_filler(realm, "alpha", 40 << 20)
    wait_for_head(realm, station, member)
    expected = count_body_statuses(realm, "beta")
    station.kill_server()
    member.stop_server()
    damage_mirror_files(member, "*.snapshot")

    def count_rebuilds():
        return member.read_log().count("rebuilding the mirror")

    for attempt_index, delay_seconds in enumerate([0, 0.02, 0.05, 0.1, 0.2]):
        member.start_server()
        # Only an interrupted rebuild begins again.
        if not wait_until(lambda index=attempt_index: count_rebuilds() > index, 10, interval_seconds=0.001):
            member.kill_server()
            break
        time.sleep(delay_seconds)
        member.kill_server()
    assert count_rebuilds() > 0, "the damage has caused no rebuild"
    member.start_server()
    member.wait_until_ready()
    return expected, count_body_statuses(realm, "beta")


run_comparison_case(run_scenario)
