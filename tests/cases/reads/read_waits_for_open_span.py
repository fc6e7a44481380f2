"""A member at 83% of its disk budget can never list 1,500 dropped posts of as many agents.

The read restores bundles up to 85%. They stay in the open span, which is sealed only at a 32nd of the budget, so no
collection frees them. Needs aiohttp and pynacl, for the SDK. With --control the member is at 70%.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    get_doctor_line,
    invite_person,
    log_progress,
    post_filler,
    post_from_agents,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    sample_disk_usage,
    wait_until,
)

STORAGE_TABLE = '[storage]\ndisk_budget = "{} KiB"\nmin_local_history = "2s"\n'
EXPECTED = "`events` lists the posts within its retry timeout"


def run_scenario():
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta", tables=STORAGE_TABLE.format(16 << 10))
    realm_id = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha")
    post_from_agents(station, "alpha", realm_id, 1500, 1500, 1000)
    post_filler("project", "alpha", 40 << 20)
    time.sleep(15)
    member.restart_server("")
    for index in range(26):
        put = run_json("record", "put", "project", f"key-{index}", "--file", "-", "-c", "alpha", input="v" * 1_000_000)
    wait_until(lambda: read_body_status(realm_id, put["event_id"], "beta") == "available", 30, "the member is current")
    member.restart_server(STORAGE_TABLE.format(40 << 10))
    time.sleep(3)
    # Each lower budget can make the mirror drop its remaining posts.
    for _ in range(3):
        used_kib = member.get_disk_usage()["used_bytes"] >> 10
        member.restart_server(STORAGE_TABLE.format(int(used_kib / (0.7 if IS_CONTROL else 0.83))))
        time.sleep(4)
    sizes = sample_disk_usage(member)
    log_progress(get_doctor_line(member, "disk"))
    listing = run_cli("events", "project", "--limit", 1500, "-c", "beta", check=False)
    return listing.returncode == 0, (
        f"`events` exited with status {listing.returncode} {listing.stderr.strip()[-100:]}; "
        f"{sizes[0]:.1f} MiB before, {sizes[-1]:.1f} MiB after; {get_doctor_line(member, 'disk')}"
    )


run_case(run_scenario, EXPECTED)
