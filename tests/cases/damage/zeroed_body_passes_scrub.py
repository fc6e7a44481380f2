"""Damage that sets a stored body's first byte to the erasure marker and zeroes its checksum passes the scrub.

The body reads as `gone`, although nothing redacted it. `--control` alters only the content.
"""

from harness import IS_CONTROL, create_organization, create_realm, find_files_with, read_body_status, run_case, run_json

CONTENT = "message-with-a-flipped-bit"
ERASED_BODY_MARKER = 0x48


def run_scenario():
    (node,) = create_organization("alpha")
    realm = create_realm("project", "alpha")
    event_id = run_json("post", realm, CONTENT, "-c", "alpha")["event_id"]
    # A backup forces a checkpoint, so the restart does not write the body again.
    node.run_command("station", "backup", "alpha.backup")
    node.stop_server()
    (path,) = find_files_with(node.directory / "data/governed", CONTENT)
    with open(path, "r+b") as file:
        file.seek(file.read().index(CONTENT.encode()))
        file.write(bytes([ord(CONTENT[0]) ^ 1]))
        if not IS_CONTROL:
            # The only message body starts its segment.
            file.seek(0)
            file.write(bytes([ERASED_BODY_MARKER, 0, 0, 0, 0]))
    node.start_server()
    node.wait_until_ready()
    node.run_command("doctor", "--scrub", check=False)
    scrub = node.get_operator_json("/scrub")
    return bool(scrub["errors"]), f"the scrub: {scrub}; the body: {read_body_status(realm, event_id, 'alpha')}"


run_case(run_scenario, "the scrub reports the damaged body")
