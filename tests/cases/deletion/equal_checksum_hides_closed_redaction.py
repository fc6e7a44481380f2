"""A reader must get a closed realm's redaction that has replaced a lost one, although their message ids begin alike.

Promise: a cursor skips no event. The first 24 bits of the two ids are equal. In the control they differ.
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


def run_scenario():
    alpha = Organization("alpha")
    realm = create_realm("project", "alpha")

    def list_events(cursor, *options):
        return run_json("events", realm, "--after", cursor, "--limit", 1000, *options, "-c", "alpha")["events"]

    def select_posts():
        """Post until two ids match, which takes about 5,000 posts."""
        event_ids, cursor = {}, "0.0"
        while True:
            post_lines(realm, "alpha", range(1000))
            for post in list_events(cursor, "--action", "message.post"):
                cursor = post["cursor"]
                earlier_id = event_ids.setdefault(IS_CONTROL or post["message_id"][:6], post["event_id"])
                if earlier_id != post["event_id"]:
                    return earlier_id, post["event_id"]

    lost_id, later_id = select_posts()
    run_cli("realm", "close", realm, "-c", "alpha")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    run_cli("message", "redact", realm, lost_id, "-c", "alpha")
    cursor = run_json("tail", realm, "--count", 1, "-c", "alpha")["cursor"]
    alpha.restore_backup("alpha.backup")
    alpha.recover_station()
    retry_cli("message", "redact", realm, later_id, "-c", "alpha")
    return ["message.redact"], [event["action"]["type"] for event in list_events(cursor)]


run_comparison_case(run_scenario)
