"""With a read-only identity/, commands that change the directory succeed, and a restart undoes them.

It needs root. The control leaves the directory writable.
"""

from harness import IS_CONTROL, create_organization, mount_file_system, run_case, run_cli


def run_scenario():
    (node,) = create_organization("alpha")
    node.stop_server()
    identity = node.directory / "identity"
    if not IS_CONTROL:
        mount_file_system(identity, "--bind", "-o", "ro", identity)
    node.start_server()
    node.wait_until_ready()
    run_cli("consortium", "admit", "alpha-keys/membership-request.json", "--name", "renamed")
    client_url = node.url.replace("127.0.0.1", "localhost")
    commands = [
        ["doctor"],
        ["consortium", "join", "consortium.json"],
        ["node", "set-address", 0, "--peer-address", f"127.0.0.1:{node.peer_port}", "--client-url", client_url],
    ]
    successes = [node.run_command(*command, check=False).returncode == 0 for command in commands]
    node.kill_server()
    node.start_server()
    status = node.wait_until_ready().stdout
    is_stored = "renamed" in status and client_url in status
    return successes == [IS_CONTROL] * 3 and (
        is_stored or not IS_CONTROL
    ), f"successes: {successes}; stored: {is_stored}"


run_case(run_scenario, "each command fails, unless its change survives a restart")
