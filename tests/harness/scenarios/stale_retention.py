"""The scenario in which a recovery finds an original `retention.bin` that has missed later changes."""

import time

from harness import create_realm, get_doctor_line, read_body_status, run_json, wait_until

RETENTION_SECONDS = 40
RETENTION_TABLE = f'[storage]\nmessage_retention = "{RETENTION_SECONDS}s"\n'


def post_message(node):
    """Post a message once `node` has saved the station's retention, and return the realm and the event id."""
    wait_until((node.directory / "identity/retention.bin").exists, 20, "retention.bin")
    realm = create_realm("project", "alpha")
    return realm, run_json("post", realm, "an old message", "-c", "alpha")["event_id"]


def interrupt_retention(first_node):
    """Turn retention off for longer than a period, and on again. Return the monotonic time of that."""
    first_node.restart_server("")
    time.sleep(RETENTION_SECONDS + 2)
    start_time = time.monotonic()
    first_node.restart_server(RETENTION_TABLE)
    wait_until(lambda: "erases messages" in get_doctor_line(first_node, "retention"), 20, "retention")
    time.sleep(2)
    return start_time


def check_message(node, realm, event_id, start_time):
    """Return the outcome of a case which expects that the message stays for a period after `start_time`."""
    is_gone = wait_until(lambda: read_body_status(realm, event_id, "alpha", node) != "available", 4)
    assert not is_gone or time.monotonic() - start_time < RETENTION_SECONDS
    return not is_gone, f"the message is gone: {bool(is_gone)}; doctor: {get_doctor_line(node, 'retention')}"
