"""Creates and transfers realms, and writes and reads their events through the CLI."""

import collections
import json
import time

from harness.cli import retry_cli, run_cli, run_json
from harness.organizations import get_person_reference
from harness.waiting import wait_until


def invite_person(context, circle, inviter, *options):
    """Add the person of `context` to `circle`, and return once their node serves the realm by its name."""
    arguments = ["invite", get_person_reference(context), circle, "-c", inviter, *options]
    wait_until(lambda: run_cli(*arguments, check=False).returncode == 0, 20, f"invitation of {context}")
    realm = circle.split("/")[0]

    def accept_realm():
        run_cli("realm", "accept", realm, "-c", context, check=False)
        return run_cli("realm", "show", realm, "-c", context, check=False).returncode == 0

    wait_until(accept_realm, 60, f"{context} holds realm {realm}")


def create_realm(name, owner_context, *member_contexts, is_accepted=True, binary=None):
    """Create a realm, and return its id once each of `member_contexts` has posted to it.

    Without `is_accepted`, the members do not run `realm accept`, so the realm stays pending for them.
    """
    realm = run_json("realm", "create", name, "-c", owner_context, binary=binary)["realm"]
    for context in member_contexts:
        if is_accepted:
            invite_person(context, name, owner_context)
        else:
            retry_cli("invite", get_person_reference(context, binary), realm, "-c", owner_context, binary=binary)
        retry_cli("post", realm, f"hello from {context}", "-c", context, binary=binary)
    return realm


def create_shared_realm(name, owner_context="alpha", member_context="beta", role="writer"):
    """Create a realm, and return its id once `member_context` has accepted it and has posted "hello" by its name."""
    realm = create_realm(name, owner_context)
    retry_cli("invite", get_person_reference(member_context), name, "--role", role, "-c", owner_context)
    retry_cli("realm", "accept", realm, "-c", member_context)
    retry_cli("post", name, "hello", "-c", member_context)
    return realm


def create_pending_realm():
    """Create the realm `project` at alpha, and invite beta's person. Return the realm's id and that person."""
    person = f"{get_person_reference('beta').split('@')[0]}@beta"
    realm = create_realm("project", "alpha")
    retry_cli("invite", person, "project", "-c", "alpha")
    retry_cli("realm", "show", realm, "-c", "beta")
    return realm, person


def transfer_realm(realm, target_node, owner_context, *acceptance_options):
    path = f"acceptance-{time.monotonic_ns()}.json"
    retry_cli(
        "station", "accept-transfer", realm, "--output", path, "--config", target_node.directory, *acceptance_options
    )
    run_cli("realm", "transfer", path, "-c", owner_context)


def wait_for_head(realm, station_node, *nodes):
    """Return once `nodes` have applied every commit of `realm` that `station_node` has now."""

    def get_commit_number(node):
        return (node.get_operator_json(f"/realms/{realm}/head") or {}).get("commit_number", -1)

    commit_number = get_commit_number(station_node)
    has_commit = lambda: all(get_commit_number(node) >= commit_number for node in nodes)
    wait_until(has_commit, 30, f"commit {commit_number} of realm {realm}", 0.05)


def post_message(circle, content, context="alpha", **options):
    """Post `content` and return the command's result, whose standard output is JSON."""
    return run_cli("post", circle, "--file", "-", "--json", "-c", context, input=content, **options)


def post_lines(circle, context, lines, *arguments, **options):
    """Post each of `lines` as a message, with one command."""
    content = "".join(f"{line}\n" for line in lines)
    return run_cli("post", circle, "--lines", "--file", "-", "-c", context, *arguments, input=content, **options)


def post_filler(circle, context, byte_count, line_bytes=16384):
    """Post about `byte_count` bytes to `circle`, 1 MiB per command, and retry while the station is full."""
    lines = ["f" * line_bytes] * ((1 << 20) // line_bytes)
    for _ in range(max(1, byte_count >> 20)):
        post_lines(circle, context, lines, "--retry-timeout", "60s")


def read_body_status(realm, event_id, context, node=None):
    """Return the event's `body_status`, or the error code of the read."""
    endpoint = ["--endpoint", node.url] if node else []
    result = run_cli(
        "events", realm, "--id", event_id, "-c", context, "--json", "--retry-timeout", "10s", *endpoint, check=False
    )
    return (
        json.loads(result.stderr)["error"]["code"]
        if result.returncode
        else json.loads(result.stdout)["event"]["body_status"]
    )


def count_body_statuses(circle, context, node=None):
    """Return the number of posts per `body_status`, or the error code of the read."""
    endpoint = ["--endpoint", node.url] if node else []
    options = ["--action", "message.post", "--limit", 10000, "--json", "--retry-timeout", "10s", *endpoint]
    result = run_cli("events", circle, "-c", context, *options, check=False)
    if result.returncode:
        return json.loads(result.stderr)["error"]["code"]
    return dict(collections.Counter(event["body_status"] for event in json.loads(result.stdout)["events"]))


def count_wrong_lists(realm, context):
    """List the realms of `context` until `realm` appears, and return how many complete lists have omitted it."""
    wrong_lists = []

    def has_realm():
        result = run_cli("realm", "list", "--json", "-c", context, "--retry-timeout", "1s", check=False)
        if result.returncode:
            return False
        realm_list = json.loads(result.stdout)
        is_listed = any(view["id"] == realm for view in realm_list["realms"])
        if not is_listed and not realm_list["is_incomplete"]:
            wrong_lists.append(realm_list)
        return is_listed

    wait_until(has_realm, 90, f"{context} lists realm {realm}")
    return len(wrong_lists)
