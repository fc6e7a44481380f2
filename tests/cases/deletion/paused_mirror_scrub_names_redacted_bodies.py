"""The scrub of a paused mirror must not name the bodies that it has erased for missed redactions, however many.

The mirror lists 32,768 of them. The control redacts 200 posts.
"""

from harness import IS_CONTROL, SigningOrganization, find_files_with, run_case, wait_for_head, wait_until

POST_COUNT, BATCH_SIZE, MARKER = 200 if IS_CONTROL else 33_000, 200, b"REDACTED-TEXT"


def commit_events(signer, events):
    return [
        result
        for offset in range(0, len(events), BATCH_SIZE)
        for result in signer.commit_batch(events[offset : offset + BATCH_SIZE], timeout_seconds=120)
    ]


def run_scenario():
    alpha, beta = SigningOrganization("alpha"), SigningOrganization("beta")
    (station,), (member,) = alpha.nodes, beta.nodes
    owner, reader = alpha.enrol_person("owner"), beta.enrol_person("reader")
    realm = owner.create_realm()
    owner.add_member(realm, realm.id, reader)
    posts = commit_events(owner, [owner.sign_post(realm, realm.id, MARKER) for _ in range(POST_COUNT)])
    owner.commit_batch([owner.sign_post(realm, realm.id, b"f" * 600_000) for _ in range(2)])
    wait_for_head(realm.id, station, member)
    member.restart_server("[federation.mirror_policy]\nmax_bytes_per_station = 1000000\n")
    wait_until(lambda: member.run_command("doctor", check=False).stdout.count("max_bytes_per_station"), 30)
    commit_events(owner, [owner.sign_redaction(post) for post in posts])
    is_erased = wait_until(lambda: not find_files_with(member.data_directory, MARKER), 90, interval_seconds=1)

    def list_scrub_errors():
        member.run_command("doctor", "--scrub", check=False)
        return member.get_operator_json("/scrub")["errors"]

    # The scrub skips the bodies of the latest erasure pass.
    errors = wait_until(list_scrub_errors, 10 if IS_CONTROL else 90, interval_seconds=3)
    return is_erased and not errors, f"{is_erased=}; {errors=}"


run_case(run_scenario, "the bodies are erased, and the scrub reports no error")
