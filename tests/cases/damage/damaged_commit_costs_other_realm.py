"""One flipped bit in a commit that its station can supply must not cost the only copy of another realm's commits.

The bit is in the evidence id of a post by beta's person. That person's later post in the realm `kept`, whose station is
gone, is stored with a reference to those bytes. `--control` flips a bit in another field of the same commit.
"""

from harness import IS_CONTROL, count_body_statuses, log_progress, run_comparison_case, run_json, wait_until
from harness.scenarios.mirror_damage import LastCopy, flip_bit


def run_scenario():
    copy = LastCopy()
    realms = [realm for realm, _ in copy.posts]

    def count_posts():
        return [count_body_statuses(realm, "beta") for realm in realms]

    expected = count_posts()
    event = run_json("events", realms[0], "--action", "message.post", "-c", "beta")["events"][0]
    header = run_json("events", realms[0], "--id", event["event_id"], "-c", "beta")["header"]
    copy.member.stop_server()
    (path,) = copy.mirror_directory.glob("*.records")
    # A literal follows a zero byte. The evidence's own record is earlier.
    offset = path.read_bytes().rindex(b"\0" + bytes.fromhex(header["content"]["evidence_id"])) + 1
    log_progress(f"the evidence id is at offset {offset}")
    flip_bit(path, offset + 32 if IS_CONTROL else offset)
    copy.member.start_server()
    copy.member.wait_until_ready()
    wait_until(lambda: count_posts() == expected, 40)
    log_progress(copy.member.run_command("doctor", check=False).stdout)
    return expected, count_posts()


run_comparison_case(run_scenario)
