"""A person deletes the copy of their approval. Another writer who repeats its citation gets no verified origin."""

from harness import ContextSigner, compute_hash, read_root_secret, run_cli, run_comparison_case, run_json, wait_for_head
from harness.scenarios.lost_station import PUT_IF_ABSENT, Project, encode_bytes, encode_head, read_origin, submit_event


def run_scenario():
    project = Project()
    realm, node = project.realm, project.gamma.nodes[0]
    signer = ContextSigner("gamma.json", "gamma", realm, run_json("post", realm, "hello", "-c", "gamma")["event_id"])
    run_cli("record", "put", realm, "approval", "yes", "-c", "beta")
    original = run_json("record", "get", realm, "approval", "-c", "beta")
    project.stop_station()
    successor = project.continue_realm()
    run_cli("realm", "accept", successor, "-c", "gamma")
    run_cli("record", "delete", successor, "approval", "--expect", "any", "-c", "beta")
    wait_for_head(successor, project.beta.nodes[0], node)

    action = b"\x0d" + compute_hash(0x23, read_root_secret(node, signer) + encode_bytes(b"approval")) + PUT_IF_ABSENT
    content, salt = encode_bytes(b"approval") + encode_bytes(b"yes"), bytes.fromhex(original["salt"])
    basis = encode_head(successor, "gamma")
    submit_event(node, signer, bytes.fromhex(successor), basis, original["version"], action, salt, content)
    return None, read_origin(successor, "approval", "beta")[2]


run_comparison_case(run_scenario)
