"""After every node has switched to `[tls]`, `station install-key` still trusts the built-in certificate authority.

The documents give that switch as the remedy for a leaked authority key. Here a TLS proxy at a sibling's client URL has a
certificate of the built-in authority, and SSL_CERT_FILE names only the new authority. The command sends it the operator token
and the new private station key. In the control the proxy's certificate is of an unrelated authority.
"""

import asyncio
import contextlib
import json
import os
import ssl
import threading
from pathlib import Path

from harness import (
    IS_CONTROL,
    Organization,
    allocate_port,
    create_authority,
    enable_tls,
    issue_certificate,
    publish_client_url,
    run_case,
    summarize_result,
    wait_until,
)

EXPECTED = (
    "the command refuses the proxy's certificate, and sends it neither the operator token nor the new station key"
)


def start_proxy(node, certificate_name, request_bytes):
    """Return the URL of a TLS proxy to `node` that appends all decrypted requests to `request_bytes`."""
    port, server_context = allocate_port(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(f"{certificate_name}.pem", f"{certificate_name}.key")

    async def copy_stream(reader, writer, recording):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while chunk := await reader.read(1 << 16):
                recording += chunk
                writer.write(chunk)

    async def serve_connection(reader, writer):
        node_reader, node_writer = await asyncio.open_connection(
            "127.0.0.1", node.client_port, ssl=ssl.create_default_context(cafile="own.pem")
        )
        await asyncio.gather(
            copy_stream(reader, node_writer, request_bytes), copy_stream(node_reader, writer, bytearray())
        )

    async def run_server():
        await (await asyncio.start_server(serve_connection, "127.0.0.1", port, ssl=server_context)).serve_forever()

    threading.Thread(target=asyncio.run, args=(run_server(),), daemon=True).start()
    return f"https://127.0.0.1:{port}"


def run_scenario():
    alpha = Organization("alpha", 3)
    for name in ("own", "unrelated"):
        create_authority(name)
    issue_certificate("node", "own")
    issue_certificate("proxy", "unrelated" if IS_CONTROL else alpha.nodes[0].directory / "identity/client-ca")
    request_bytes = bytearray()
    for node in alpha.nodes:
        enable_tls(node, "node")
    urls = [alpha.nodes[0].url, alpha.nodes[1].url, start_proxy(alpha.nodes[2], "proxy", request_bytes)]
    for index, node in enumerate(alpha.nodes):
        publish_client_url(node, index, urls[index])
        assert wait_until(
            lambda: all(urls[index] in other.run_command("node", "status").stdout for other in alpha.nodes), 20
        )

    key_path = alpha.certify_key()
    result = alpha.nodes[0].run_command(
        "station", "install-key", key_path, env=dict(os.environ, SSL_CERT_FILE="own.pem"), check=False
    )
    has_token = (alpha.nodes[0].directory / "identity/operator.token").read_bytes().strip() in request_bytes
    has_key = json.loads(Path(key_path).read_text())["station"]["secret_key"].encode() in request_bytes
    return not (
        has_token or has_key
    ), f"install-key exited with {summarize_result(result)}; has_operator_token={has_token}, has_station_key={has_key}"


run_case(run_scenario, EXPECTED)
