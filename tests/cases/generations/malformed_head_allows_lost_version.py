"""A proxy answers a client's read of the generation, after its first receipt since a recovery, with an HTML page.

Promise: READ-11. The client's next put expects the version of a lost commit, and must not replace the value that has
taken its position. The page has status 200. In the control it has status 503.
"""

from pathlib import Path

from harness import (
    IS_CONTROL,
    FaultProxy,
    Organization,
    SteppedClient,
    build_python_command,
    build_typescript_command,
    create_realm,
    retry_cli,
    run_cli,
    run_comparison_case,
    run_json,
)

# On a slow machine, the age of the basis would make the client read the head before its first put.
PYTHON_SOURCE = """
realmlog.session.MAX_BASIS_AGE_SECONDS = 3600

async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]], retry_timeout=2), "alpha.json") as client:
        circle = client.get_circle(sys.argv[2])
        print(json.dumps((await circle.put_record("other", "kept")).cursor), flush=True)
        for value in ["confirmed", "stale"]:
            await asyncio.to_thread(sys.stdin.readline)
            expected = "any" if value == "confirmed" else int(open("python.version").read())
            try:
                outcome = (await circle.put_record("key", value, expected=expected)).cursor
            except realmlog.RealmlogError as error:
                outcome = error.code
            print(json.dumps(outcome), flush=True)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
import { once } from "node:events";
import { readFileSync } from "node:fs";
const connection = new realmlog.Connection([process.argv[2]], { retryTimeoutMs: 2000 });
const circle = new realmlog.Client(connection, "alpha.json").getCircle(process.argv[3]);
console.log(JSON.stringify((await circle.putRecord("other", "kept")).cursor));
for (const value of ["confirmed", "stale"]) {
  await once(process.stdin, "data");
  const expected = value === "confirmed" ? "any" : Number(readFileSync("typescript.version", "utf8"));
  const outcome = await circle.putRecord("key", value, { expected }).then((it) => it.cursor, (error) => error.code);
  console.log(JSON.stringify(outcome));
}
"""
CLIENTS = {"python": (build_python_command, PYTHON_SOURCE), "typescript": (build_typescript_command, TYPESCRIPT_SOURCE)}


class MaintenanceProxy(FaultProxy):
    """While `is_armed`, replaces the heads that follow a batch."""

    is_armed = has_batch = False

    def forward_request(self, method, path, body, headers):
        self.has_batch |= self.is_armed and path == "/v1/batch"
        if self.is_armed and self.has_batch and path.endswith("/head"):
            return 503 if IS_CONTROL else 200, b"<html>Down for maintenance</html>"
        return super().forward_request(method, path, body, headers)


def put_with_lost_version(client, proxy, realm):
    """Return the record's value after the next two puts of `client`."""
    proxy.is_armed = True
    first_outcome = client.run_step()
    proxy.is_armed = False
    print(f"{client.log_name}: the first put gives {first_outcome}, and the second {client.run_step()}")
    return run_cli("record", "get", realm, "key", "-c", "alpha").stdout


def run_scenario():
    alpha = Organization("alpha")
    realms = {name: create_realm(name, "alpha") for name in CLIENTS}
    proxies = {name: MaintenanceProxy(alpha.nodes[0]) for name in CLIENTS}
    clients = {
        name: SteppedClient(build_command(source, proxies[name].url, realms[name]), f"{name}.log")
        for name, (build_command, source) in CLIENTS.items()
    }
    for client in clients.values():
        client.read_result()
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    for name, realm in realms.items():
        lost_cursor = run_json("record", "put", realm, "key", "lost", "-c", "alpha")["cursor"]
        Path(f"{name}.version").write_text(str(int(lost_cursor.split(".")[0]) * 4096))
    alpha.restore_backup("alpha.backup")
    alpha.recover_station()
    for realm in realms.values():
        retry_cli("events", realm, "-c", "alpha")
    values = {name: put_with_lost_version(clients[name], proxies[name], realms[name]) for name in CLIENTS}
    return dict.fromkeys(CLIENTS, "confirmed"), values


run_comparison_case(run_scenario)
