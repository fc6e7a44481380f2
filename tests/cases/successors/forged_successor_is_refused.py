"""A successor by someone who is no owner cannot be accepted, and a forged citation names no author."""

import struct

from harness import (
    ContextSigner,
    compute_hash,
    read_root_secret,
    retry_cli,
    run_cli,
    run_comparison_case,
    run_json,
    wait_for_head,
)
from harness.scenarios.lost_station import (
    PUT_IF_ABSENT,
    Project,
    encode_bytes,
    encode_head,
    read_error_code,
    read_origin,
    submit_event,
)


def run_scenario():
    project = Project()
    realm, node = project.realm, project.gamma.nodes[0]
    signer = ContextSigner("gamma.json", "gamma", realm, run_json("post", realm, "hello", "-c", "gamma")["event_id"])
    originals = {}
    for name, key, value in (("earlier", "a", "yes"), ("a", "a", "no"), ("b", "b", "no"), ("c", "c", "no")):
        run_cli("record", "put", realm, key, value, "--expect", "any", "-c", "alpha")
        originals[name] = run_json("record", "get", realm, key, "-c", "alpha")
    project.stop_station()

    secret = read_root_secret(node, signer)
    salt = bytes(run_json("events", realm, "--id", realm, "-c", "gamma")["salt"])
    predecessor = b"\1" + bytes.fromhex(realm) + encode_head(realm, "gamma")
    genesis = b"\0" + signer.identity[:32] + signer.identity + struct.pack("<I", 1) + predecessor
    actual = {"writer's command": read_error_code("realm", "continue", realm, "-c", "gamma")}
    rival = submit_event(node, signer, bytes(32), bytes(40), 0, genesis, salt, secret + encode_bytes(b"project"))
    # The rival's creator forges its citations before they add a member who reads them.
    for key, value, original, version_offset in (
        ("a", "yes", "earlier", 0),
        ("b", "yes", "b", 0),
        ("c", "no", "c", 7),
        ("d", "no", "c", 0),
    ):
        action = b"\x0d" + compute_hash(0x23, secret + encode_bytes(key.encode())) + PUT_IF_ABSENT
        nonce, salt = originals[original]["version"] + version_offset, bytes.fromhex(originals[original]["salt"])
        content = encode_bytes(key.encode()) + encode_bytes(value.encode())
        basis = encode_head(rival, "gamma")
        submit_event(node, signer, bytes.fromhex(rival), basis, nonce, action, salt, content)
    retry_cli("invite", project.beta.person_reference, rival, "-c", "gamma")
    wait_for_head(rival, node, *project.beta.nodes)
    actual["false owner"] = [
        read_error_code("realm", command, rival, "--allow-differences", "-c", "beta")
        for command in ("accept", "continue")
    ]
    actual["name"] = run_json("realm", "show", "project", "-c", "beta")["id"] == realm
    records = run_json("record", "list", rival, "-c", "beta")["records"]
    actual["origins"] = [read_origin(rival, key, "beta") for key in "abcd"]
    actual["listed origins"] = [record["origin"]["status"] for record in records]
    expected = {
        "writer's command": "insufficient_role",
        "false owner": ["forbidden", "forbidden"],
        "name": True,
        "origins": [("gamma", "superseded", "alpha")] + [("gamma", "invalid", None)] * 3,
        "listed origins": ["superseded"] + ["invalid"] * 3,
    }
    return expected, actual


run_comparison_case(run_scenario)
