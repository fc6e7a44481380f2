"""One flipped bit in the only copy of a body must not lose the message. The control flips none."""

from harness import IS_CONTROL, create_organization, create_realm, find_files_with, read_body_status, run_case, run_json

CONTENT = "message-with-a-flipped-bit"


def run_scenario():
    (node,) = create_organization("alpha")
    realm = create_realm("project", "alpha")
    event_id = run_json("post", realm, CONTENT, "-c", "alpha")["event_id"]
    # A backup forces a checkpoint, so the restart does not write the body again.
    node.run_command("station", "backup", "alpha.backup")
    node.stop_server()
    (path,) = find_files_with(node.data_directory / "governed", CONTENT)
    if not IS_CONTROL:
        with open(path, "r+b") as file:
            file.seek(file.read().index(CONTENT.encode()))
            file.write(bytes([ord(CONTENT[0]) ^ 1]))
    node.start_server()
    node.wait_until_ready(check=False)
    node.run_command("doctor", "--scrub", check=False)
    body_status = read_body_status(realm, event_id, "alpha")
    return body_status == "available", f"the read gives {body_status}"


run_case(run_scenario, "the body is available")
