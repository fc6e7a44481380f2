"""A station whose nodes and clients find each other by host name."""

import json
import time

from harness import create_organization, create_realm, run_cli, run_python_client, run_typescript_client
from harness.name_server import NameServer

PYTHON_SOURCE = """
async def main():
    async with realmlog.connect("named") as client:
        await (await client.open_circle("project")).post_message("Python")

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const client = realmlog.connect("named");
await (await client.openCircle("project")).postMessage("TypeScript");
process.exit(0);
"""


def check_named_hosts(inject_fault):
    """Call `inject_fault(name_server)`. Return whether a restarted node rejoins, and each client's post commits."""
    name_server, nodes = NameServer(), create_organization("alpha", 3)
    create_realm("project", "alpha")
    for index, node in enumerate(nodes):
        options = ["--peer-address", f"{node.name}.example.test:{node.peer_port}", "--client-url", node.url]
        nodes[0].retry_command("node", "set-address", index, *options)
    run_cli(
        "context",
        "add",
        "named",
        "--credential",
        "alpha.json",
        "--endpoint",
        f"http://localhost:{nodes[0].client_port}",
    )
    nodes[1].stop_server()
    inject_fault(name_server)
    start_time = time.monotonic()
    nodes[1].start_server()
    is_ready = nodes[1].wait_until_ready(45, check=False).returncode == 0
    print(f"the restart took {time.monotonic() - start_time:.1f} s")
    status = run_cli("post", "project", "CLI", "-c", "named", check=False).returncode
    run_python_client(PYTHON_SOURCE)
    run_typescript_client(TYPESCRIPT_SOURCE)
    return is_ready and status == 0, json.dumps({"is_ready": is_ready, "post_status": status})
