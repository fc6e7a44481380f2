"""A flipped bit in any kind of mirror file must not cost the last copy of a realm, and the member must repair it.

Each kind is damaged once while the member runs, where a scrub finds it, and once while it is stopped. The commit record
belongs to a realm whose station runs. First, the member is killed with that record after its last checkpoint.
"""

from harness import IS_CONTROL, find_files_with, log_progress, run_case, wait_until
from harness.scenarios.mirror_damage import LastCopy, flip_bit, flip_body_bit, flip_commit_bit


def run_scenario():
    copy = LastCopy()
    member = copy.member

    def flip_in_files(pattern):
        paths = list(copy.mirror_directory.glob(pattern))
        assert paths, f"no file matches {pattern}"
        for path in paths:
            flip_bit(path, path.stat().st_size // 2)

    def flip_in_evidence():
        """The mirror's first record is evidence of alpha, whose realm beta joined first."""
        flip_bit(min(copy.mirror_directory.glob("*.records")), 60)

    damages = {
        "commit": lambda: flip_commit_bit(member, copy.posts[0][1]),
        "evidence": flip_in_evidence,
        "body": lambda: flip_body_bit(member, "unrelated-body"),
        "index": lambda: flip_in_files("*.index"),
        "state": lambda: flip_in_files("*.snapshot"),
        "manifest": lambda: flip_in_files("manifest"),
    }
    steps = [("commit", "killed")] + [(kind, state) for kind in damages for state in ("running", "stopped")]
    for kind, state in steps:
        if state == "killed":
            wait_until(lambda: find_files_with(copy.mirror_directory, "signed-contract"), 20, "a flush of the mirror")
            member.kill_server()
        elif state == "stopped":
            member.stop_server()
        else:
            member.restart_server()
        if not IS_CONTROL:
            damages[kind]()
        if state != "running":
            member.start_server()

        def is_repaired():
            is_ready = member.wait_until_ready(5, check=False).returncode == 0
            return is_ready and copy.passes_scrub() and copy.has_all_posts()

        if not wait_until(is_repaired, 40):
            doctor = member.run_command("doctor", check=False).stdout
            return False, f"{kind} of a {state} member: the posts read as {copy.read_statuses()}; doctor: {doctor}"
        log_progress(f"repaired the {kind} of a {state} member")
    remaining_paths = list(member.directory.glob("data/mirror.damaged/*"))
    return not remaining_paths, f"all {len(steps)} damages are repaired; damaged files that remain: {remaining_paths}"


run_case(run_scenario, "beta serves both posts and passes a scrub after each damage")
