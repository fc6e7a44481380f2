"""A valid write must be repeated if its first upload ends early, and not fail with the final `invalid_request`.

A relay ends the client's direction of the first upload in its body, and still forwards the response. In the control
it resets that connection.
"""

import contextlib
import select
import socket
import threading

from harness import (
    IS_CONTROL,
    build_cli_command,
    build_python_command,
    build_typescript_command,
    create_organization,
    create_realm,
    run_case,
    run_process,
)

MAX_UPLOAD_BYTES = 100_000
PYTHON_SOURCE = """
async def main(url, realm):
    connection = realmlog.Connection([url])
    await realmlog.Client(connection, "alpha.json").get_circle(realm).post_message("x" * 200_000)
    await connection.close()

asyncio.run(main(*sys.argv[1:]))
"""
TYPESCRIPT_SOURCE = """
const [url, realm] = process.argv.slice(2);
await new realmlog.Client(new realmlog.Connection([url]), "alpha.json").getCircle(realm).postMessage("x".repeat(200_000));
process.exit(0);
"""


def start_relay(target_port):
    """Return the URL of a relay that truncates the first connection that uploads over MAX_UPLOAD_BYTES."""
    listener, has_truncated = socket.create_server(("127.0.0.1", 0)), threading.Event()

    def relay_connection(client):
        byte_count, is_truncated = 0, False
        with client, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", target_port)) as server:
            while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
                byte_count += len(data) if source is client else 0
                if source is server:
                    client.sendall(data)
                elif byte_count > MAX_UPLOAD_BYTES and not has_truncated.is_set():
                    has_truncated.set()
                    if IS_CONTROL:
                        return
                    is_truncated = True
                    server.shutdown(socket.SHUT_WR)
                elif not is_truncated:
                    server.sendall(data)

    def accept_connections():
        while True:
            threading.Thread(target=relay_connection, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def run_scenario():
    (node,) = create_organization("alpha")
    realm, failures = create_realm("project", "alpha"), {}
    for name, build_command in {
        "CLI": lambda url: build_cli_command("post", realm, "--file", "-", "-c", "alpha", "--endpoint", url),
        "Python": lambda url: build_python_command(PYTHON_SOURCE, url, realm),
        "TypeScript": lambda url: build_typescript_command(TYPESCRIPT_SOURCE, url, realm),
    }.items():
        result = run_process(build_command(start_relay(node.client_port)), check=False, input="x" * 200_000)
        if result.returncode:
            failures[name] = [line for line in result.stderr.splitlines() if "invalid_request" in line][
                :1
            ] or result.stderr
    return not failures, f"failures: {failures}"


run_case(run_scenario, "every client repeats the write, and it commits")
