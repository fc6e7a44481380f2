"""A compare-and-set that expects a lost version overwrites a value that was confirmed after the recovery.

The station confirms a put that never reaches the member beta, and is then lost. During the outage, clients at beta start a
put that expects that version. They sign it on beta's older head, although docs/reads.md requires "a basis that is not before
that commit". The station recovers, and another put of the record takes the same position before the clients' next retry
(SIGSTOP makes that order certain; it also occurs without). In the control the clients start their put after the recovery.
"""

import signal
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    Organization,
    build_python_command,
    build_typescript_command,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    start_process,
)

EXPECTED = "each put that expects the lost version fails, and each record keeps the value that was confirmed after the recovery"
PYTHON_SOURCE = """
async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]], retry_timeout=120), "beta.json") as client:
        try:
            await client.get_circle(sys.argv[2]).put_record("key", "stale", expected=int(sys.argv[3]))
            print("committed")
        except realmlog.RealmlogError as error:
            print(error.code)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const client = new realmlog.Client(new realmlog.Connection([process.argv[2]], { retryTimeoutMs: 120_000 }), "beta.json");
const put = client.getCircle(process.argv[3]).putRecord("key", "stale", { expected: Number(process.argv[4]) });
console.log(await put.then(() => "committed", (error) => error.code));
process.exit(0);
"""


def start_put(client_name, url, realm, version):
    if client_name == "CLI":
        command = [
            BINARY,
            "record",
            "put",
            realm,
            "key",
            "stale",
            "--expect",
            version,
            "--retry-timeout",
            "120s",
            "-c",
            "beta",
        ]
    elif client_name == "Python":
        command = build_python_command(PYTHON_SOURCE, url, realm, version)
    else:
        command = build_typescript_command(TYPESCRIPT_SOURCE, url, realm, version)
    return start_process(command, f"{client_name}.log")


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    realms = {
        name: create_realm(name.lower(), "alpha", "beta", is_accepted=False) for name in ("CLI", "Python", "TypeScript")
    }
    for realm in realms.values():
        run_cli("record", "put", realm, "key", "initial", "-c", "alpha")
        retry_cli("record", "get", realm, "key", "-c", "beta", "--worker", "setup")
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    beta.stop_servers()
    lost_versions = {
        name: run_cli("record", "put", realm, "key", "lost", "-c", "alpha").stdout.split()[-1]
        for name, realm in realms.items()
    }
    alpha.stop_servers(signal.SIGKILL)
    beta.start_servers()
    beta.nodes[0].wait_until_ready()

    start_puts = lambda: {
        name: start_put(name, beta.nodes[0].url, realm, lost_versions[name]) for name, realm in realms.items()
    }
    clients = {} if IS_CONTROL else start_puts()
    time.sleep(5)
    for process in clients.values():
        process.send_signal(signal.SIGSTOP)
    time.sleep(12)
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    new_versions = {}
    for name, realm in realms.items():
        retry_cli("record", "get", realm, "key", "-c", "alpha", "--worker", "fresh")
        new_versions[name] = run_cli(
            "record", "put", realm, "key", "confirmed", "-c", "alpha", "--worker", "fresh"
        ).stdout.split()[-1]
    assert all(new_versions[name] != lost_versions[name] for name in realms), "the recovery started no generation"
    for process in clients.values():
        process.send_signal(signal.SIGCONT)
    for process in (clients or start_puts()).values():
        process.wait(130)

    values = {name: run_cli("record", "get", realm, "key", "-c", "alpha").stdout for name, realm in realms.items()}
    actual = "; ".join(
        f"{name} expected {lost_versions[name]} while the record had version {new_versions[name]}, printed "
        f"{Path(f'{name}.log').read_text().strip()[:80]!r}, and the value is {values[name]!r}"
        for name in realms
    )
    return set(values.values()) == {"confirmed"}, actual


run_case(run_scenario, EXPECTED)
