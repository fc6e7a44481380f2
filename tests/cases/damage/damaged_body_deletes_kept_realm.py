"""One flipped bit in a body of one realm must not cost the last copy of another realm in the same mirror.

The station gamma of the realm `kept` is gone. beta reads a post of alpha's realm `other` whose stored body has one wrong
bit, and fetches it again. Then the same happens to the only copy, which beta reports. `--control` flips no bit.
"""

from harness import IS_CONTROL, find_files_with, run_case, wait_until
from harness.scenarios.mirror_damage import LastCopy, flip_body_bit


def run_scenario():
    copy = LastCopy()
    copy.member.restart_server()
    if not IS_CONTROL:
        flip_body_bit(copy.member, "unrelated-body")
    statuses = copy.read_statuses()
    is_repaired = wait_until(lambda: copy.has_all_posts() and copy.passes_scrub(), 20)
    if IS_CONTROL or not is_repaired:
        return bool(is_repaired), f"the two posts read as {statuses}, and then as {copy.read_statuses()}"

    flip_body_bit(copy.member, "signed-contract")
    statuses, doctor = copy.read_statuses(), copy.member.run_command("doctor", check=False).stdout
    has_other_post = bool(find_files_with(copy.mirror_directory, "hello from beta"))
    is_reported = "damaged bodies" in doctor and copy.posts[1][0] in doctor
    return statuses == ["available", "unavailable"] and is_reported and has_other_post, (
        f"with the only copy damaged, the two posts read as {statuses}; doctor: {doctor}"
    )


run_case(run_scenario, "beta serves both posts, and reports a damaged body that no node has")
