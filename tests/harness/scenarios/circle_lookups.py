"""Opens a circle as beta's person with the Python and TypeScript SDKs."""

from harness import run_python_client, run_typescript_client

PYTHON_SOURCE = """
import asyncio, sys, realmlog

async def main():
    async with realmlog.connect("beta") as client:
        client.connection.retry_timeout = 1
        try:
            await client.open_circle(sys.argv[1])
            print("success")
        except realmlog.RealmlogError as error:
            print(error.code)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const connection = new realmlog.Connection([process.argv[2]], { retryTimeoutMs: 1000 });
const client = new realmlog.Client(connection, "beta.json");
console.log(await client.openCircle(process.argv[3]).then(() => "success", (error) => error.code));
await connection.close();
"""


def list_lookup_codes(node, path):
    """Return "success" or the error code for each SDK."""
    return [run_python_client(PYTHON_SOURCE, path), run_typescript_client(TYPESCRIPT_SOURCE, node.url, path)]
