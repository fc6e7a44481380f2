"""After a rebuild for a damaged index or state, a member must answer as before, although the station is gone.

Its mirror has edits, redactions, bodies that arrived after their commits, and a closed, a left and a pending realm.
"""

from harness import (
    count_body_statuses,
    create_organization,
    create_realm,
    invite_person,
    read_body_status,
    run_cli,
    run_comparison_case,
    run_json,
    wait_for_head,
    wait_until,
)
from harness.scenarios.mirror_damage import damage_mirror_files


def post_text(circle, text):
    return run_json("post", circle, text, "-c", "alpha")["event_id"]


def create_realms():
    realms = [create_realm(name, "alpha", "beta") for name in ("open", "closed", "left")]
    realms.append(create_realm("pending", "alpha", "beta", is_accepted=False))
    run_cli("circle", "create", "open/private", "-c", "alpha")
    post_text("open/private", "late body")
    event_id = post_text("open/private", "late redacted body")
    invite_person("beta", "open/private", "alpha")
    wait_until(lambda: count_body_statuses("open/private", "beta") == {"available": 2}, 20, "the late bodies")
    run_cli("message", "redact", "open/private", event_id, "-c", "alpha")
    event_id = post_text("open", "first version")
    run_cli("message", "edit", "open", event_id, "second version", "-c", "alpha")
    run_cli("message", "redact", "open", event_id, "-c", "alpha")
    event_id = post_text("closed", "redacted after the close")
    run_cli("realm", "close", "closed", "-c", "alpha")
    run_cli("message", "redact", "closed", event_id, "-c", "alpha")
    wait_until(lambda: read_body_status("closed", event_id, "beta") == "redacted", 20, "the redaction")
    run_cli("member", "leave", "left", "-c", "beta")
    return realms


def run_scenario():
    (station,), (member,) = map(create_organization, ("alpha", "beta"))
    realms = create_realms()
    wait_for_head(realms[0], station, member)
    station.kill_server()

    def read_answers():
        commands = [("events", circle) for circle in (*realms, "open/private")] + [("realm", "list")]
        results = [run_cli("--json", *it, "-c", "beta", "--retry-timeout", "3s", check=False) for it in commands]
        return [(result.returncode, result.stdout) for result in results]

    def count_rebuilds():
        return member.read_log().count("rebuilding the mirror")

    def read_answers_after_rebuild(pattern):
        member.stop_server()
        damage_mirror_files(member, pattern)
        rebuild_count = count_rebuilds()
        member.start_server()
        member.wait_until_ready()
        member.run_command("doctor", "--scrub", check=False)
        wait_until(lambda: count_rebuilds() > rebuild_count, 30, "a rebuild")
        member.wait_until_ready()
        return read_answers()

    member.restart_server()
    expected = read_answers()
    assert expected[0][0] == 0, "beta cannot read the open realm"
    return [expected] * 2, [read_answers_after_rebuild(pattern) for pattern in ("*.index", "*.snapshot")]


run_comparison_case(run_scenario)
