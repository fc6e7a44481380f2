"""One flipped bit in one volume makes `recover --skip-archive` give up all later commits of every realm in it.

Two realms without other members share a volume, and the bit is in one realm's block. The later volumes are intact.
`--control` flips no bit.
"""

import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

TABLE = '[storage]\nmin_local_history = "1s"\n'


def run_scenario():
    (node,) = create_organization("alpha", tables=TABLE + create_archive_table("archive", "5s"))
    realms = [create_realm(name, "alpha") for name in ("first", "second")]
    run_cli("post", realms[0], "BEFORE-THE-BACKUP")
    wait_until(lambda: find_files_with("archive", "BEFORE-THE-BACKUP"), 30, "the first round", 0.05)
    time.sleep(0.5)
    node.run_command("station", "backup", "alpha.backup")
    event_ids, object_paths = {realm: [] for realm in realms}, []
    for round_index in range(3):
        markers = [f"MARKER-{round_index}-{realm}" for realm in realms]
        for realm, marker in zip(realms, markers):
            event_ids[realm].append(run_json("post", realm, marker)["event_id"])
        object_paths.append(
            {wait_until(lambda: find_files_with("archive", marker), 30, "a round", 0.05)[0] for marker in markers}
        )
    time.sleep(2)
    (messages_path,) = object_paths[0]
    if not IS_CONTROL:
        content = bytearray(messages_path.with_suffix(".commits").read_bytes())
        content[100] ^= 1
        messages_path.with_suffix(".commits").write_bytes(content)

    restore_backup(node, "alpha.backup")
    recovery = recover_station(node, "alpha", "--wait", 5, "--skip-archive")
    counts = [
        sum(read_body_status(realm, event_id, "alpha") == "available" for event_id in event_ids[realm])
        for realm in realms
    ]
    return (
        3 in counts,
        f"the realms have {counts} of their 3 archived posts each; recover: {summarize_result(recovery)}",
    )


run_case(run_scenario, "the realm whose blocks are all intact gets its 3 archived posts back")
