"""`person rotate-key PERSON --previous-bundle FILE` signs the fields of FILE without verifying it.

A person without a live grant hands in an edited copy of their credential file.
1. With `--root-key`, a colleague's `identity_nonce`, which `events --id` shows, binds the new key to the colleague.
2. An edited scope becomes the new grant's scope.
The control hands in the unedited files.
"""

import base64
import json
from pathlib import Path

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json, summarize_result

EXPECTED = "rotate-key refuses the edited file, or issues the named person's grant with its issued scope"
PERMISSION_TAGS = {"read": 15, "message.post": 10}


def replace_in_bundle(path, old_bytes, new_bytes):
    document = json.loads(Path(path).read_text())
    bundle = base64.b64decode(document["bundle"])
    assert bundle.count(old_bytes) == 1, (
        f"the bundle has {bundle.count(old_bytes)} copies of {old_bytes.hex()}, expected 1"
    )
    document["bundle"] = base64.b64encode(bundle.replace(old_bytes, new_bytes)).decode()
    Path(path).write_text(json.dumps(document))


def encode_scope(action):
    """Return the encoding of a scope with any realm, any circle and only `action`."""
    return bytes([0, 0, 1, 1, 0, 0, 0, PERMISSION_TAGS[action]])


def get_identity_nonce(author, reader):
    """Return the `identity_nonce` of `author`'s grant, as `reader` sees it in the chain of a message."""
    event_id = run_json("post", "project", "hello", "-c", author)["event_id"]
    return bytes.fromhex(
        run_json("events", "project", "--id", event_id, "-c", reader)["chain"][-1]["grant"]["identity_nonce"]
    )


def restore_person(name, reference, realm, *options):
    """Revoke and restore the person from NAME.json. Return a description of what the new credential can do."""
    run_cli("grant", "revoke", name, "-c", "alpha-admin")
    public_key = run_cli("key", "generate", f"{name}-new.json").stdout.strip()
    result = run_cli(
        "person",
        "rotate-key",
        reference.split("@")[0],
        "--public-key",
        public_key,
        "--previous-bundle",
        f"{name}.json",
        "-o",
        f"{name}-bundle.json",
        "-c",
        "alpha-admin",
        *options,
        check=False,
    )
    if result.returncode:
        return f"rotate-key exited with {summarize_result(result)}"
    run_cli("key", "install", f"{name}-new.json", f"{name}-bundle.json")
    credential = ["--credential", f"{name}-new.json"]
    is_same_person = run_cli("whoami", *credential).stdout.splitlines()[0] == reference
    has_read = "private figures" in run_cli("events", realm, *credential, check=False).stdout
    return f"rotate-key exited with status 0, is_same_person={is_same_person}, has_read_private_message={has_read}"


def run_scenario():
    alpha = Organization("alpha")
    run_cli("context", "use", "alpha")
    bob = alpha.add_person("bob")
    realm = create_realm("project", "alpha", "bob", is_accepted=False)
    run_cli("realm", "accept", realm, "-c", "bob")
    run_cli("circle", "create", "project/budget")
    run_cli("post", "project/budget", "private figures")
    carol = alpha.add_person("carol", "--action", "message.post")
    run_cli("invite", carol, "project", "project/budget")
    if not IS_CONTROL:
        replace_in_bundle("bob.json", get_identity_nonce("bob", "bob"), get_identity_nonce("alpha", "bob"))
        replace_in_bundle("carol.json", encode_scope("message.post"), encode_scope("read"))
    results = {
        "edited identity_nonce, with --root-key": restore_person("bob", bob, realm, "--root-key", alpha.root_key_path),
        "edited scope": restore_person("carol", carol, realm),
    }
    return not any(
        "is_same_person=False" in text or "has_read_private_message=True" in text for text in results.values()
    ), results


run_case(run_scenario, EXPECTED)
