"""A reader must get a closed realm's redaction that has replaced a lost one, although their message ids begin alike.

Promise: a cursor skips no event. The first 12 bits of the two ids are equal. In the control they differ.
"""

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    post_lines,
    retry_cli,
    run_cli,
    run_comparison_case,
    run_json,
)


def select_posts(posts):
    earlier_posts = {}
    for post in posts:
        prefix = int.from_bytes(bytes.fromhex(post["message_id"])[:3], "little")
        earlier_prefix, earlier_post = earlier_posts.setdefault(IS_CONTROL or prefix % 4096, (prefix, post))
        if earlier_prefix != prefix and IS_CONTROL == bool((earlier_prefix ^ prefix) % 4096):
            return earlier_post["event_id"], post["event_id"]
    raise RuntimeError(f"no two of {len(posts)} message ids begin alike")


def run_scenario():
    alpha = Organization("alpha")
    realm = create_realm("project", "alpha")
    post_lines(realm, "alpha", range(500))

    def list_events(*options):
        return run_json("events", realm, "--limit", 1000, *options, "-c", "alpha")["events"]

    lost_id, later_id = select_posts(list_events("--action", "message.post"))
    run_cli("realm", "close", realm, "-c", "alpha")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    run_cli("message", "redact", realm, lost_id, "-c", "alpha")
    cursor = list_events("--after", "0.0")[-1]["cursor"]
    if int(cursor.split(".")[1]) < 4096:
        cursor = list_events("--after", cursor)[-1]["cursor"]
    alpha.restore_backup("alpha.backup")
    alpha.recover_station()
    retry_cli("message", "redact", realm, later_id, "-c", "alpha")
    return ["message.redact"], [event["action"]["type"] for event in list_events("--after", cursor)]


run_comparison_case(run_scenario)
