"""The answers that the fixture `lifecycle_0_3_0` records, and that each later release must repeat."""

from pathlib import Path

from harness import retry_cli, run_cli, run_json, wait_until

EVENT_FIELDS = ["cursor", "event_id", "timestamp", "body_status", "content"]


def describe_realm(realm, context):
    """Return the events, records and members of `realm` as `context` reads them."""
    events, records, members = (
        run_json(*command, realm, "-c", context) for command in (["events"], ["record", "list"], ["member", "list"])
    )
    return {
        "events": [[event.get(field) for field in EVENT_FIELDS] for event in events["events"]],
        "records": sorted([record["key"], record["value"], record["version"]] for record in records["records"]),
        "members": sorted([member["member"]["person"], member["role"]] for member in members["members"]),
    }


def is_successful(*arguments):
    return run_cli(*arguments, "--retry-timeout", "5s", check=False).returncode == 0


def remove_tokens(answers):
    """Omit the cursors and record versions, which a recovery may renumber."""
    events, records = [event[1:] for event in answers["events"]], [record[:2] for record in answers["records"]]
    return answers | {"events": events, "records": records}


def list_problems(fixture, normalize_answers=lambda answers: answers):
    """Compare the running organizations of `fixture` with the recorded answers. Then write to each open realm."""
    problems = []
    for context in ("alpha", "beta"):
        for name, realm in fixture.realms.items():
            if (name, context) == ("private", "beta"):
                continue
            retry_cli("events", realm, "-c", context, timeout_seconds=60)
            expected = normalize_answers(fixture.answers[name])
            if not wait_until(lambda: normalize_answers(describe_realm(realm, context)) == expected, 20):
                problems.append(f"{context} reads {describe_realm(realm, context)}, not {expected}")
        lost_page = run_cli("events", "recovered", "--after", fixture.lost_cursor, "-c", context, check=False)
        if "invalid_cursor" not in lost_page.stderr:
            problems.append(f"{context} accepts the cursor of a lost commit")
    pending_names = [
        realm["name"] for realm in run_json("realm", "list", "-c", "alpha")["realms"] if realm["is_pending"]
    ]
    if pending_names != ["pending"]:
        problems.append(f"{pending_names=}")
    posts = [(name, "beta", name != "closed") for name in fixture.realms if name != "private"]
    posts += [("private", context, context != "dave") for context in ("alpha", "carol", "dave", "erin")]
    for name, context, is_allowed in posts:
        if is_successful("post", fixture.realms[name], "new", "-c", context) != is_allowed:
            problems.append(f"a post of {context} to {name} {'fails' if is_allowed else 'succeeds'}")
    if is_successful("enrolment", "import", "people.csv", "--output", "new-codes.csv", "-c", "alpha-admin"):
        problems += [f"a new code: {line}" for line in Path("new-codes.csv").read_text().splitlines()[1:]]
    else:
        problems.append("enrolment import fails")
    fixture.alpha.nodes[0].run_command("archive", "verify")
    return problems
