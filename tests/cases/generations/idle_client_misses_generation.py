"""A client is idle while its realm is transferred, recovered at the next station, and returned.

Its next receipt has the certificate of the previous one, so nothing makes it read the new generation. The control
recovers no station.
"""

from harness import (
    IS_CONTROL,
    Organization,
    SteppedClient,
    build_python_command,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    transfer_realm,
    wait_for_head,
)

# On a slow machine, the age of the basis would make the client read the head.
CLIENT_SOURCE = """
realmlog.session.MAX_BASIS_AGE_SECONDS = 3600

async def main():
    async with realmlog.connect("alpha") as client:
        circle = await client.open_circle(sys.argv[1])
        for text in ["before the transfer", "after the return"]:
            print(json.dumps((await circle.post_message(text)).cursor), flush=True)
            await asyncio.to_thread(sys.stdin.readline)

asyncio.run(main())
"""


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    realm = create_realm("project", "alpha", "beta")
    client = SteppedClient(build_python_command(CLIENT_SOURCE, realm), "client.log")
    client.read_result()
    transfer_realm(realm, beta.nodes[0], "alpha")
    retry_cli("post", realm, "transferred", "-c", "alpha")
    if not IS_CONTROL:
        beta.nodes[0].run_command("station", "backup", "beta.backup")
        wait_for_head(realm, beta.nodes[0], alpha.nodes[0])
        alpha.stop_servers()
        run_cli("post", realm, "lost", "-c", "beta")
        beta.restore_backup("beta.backup")
        alpha.start_servers()
        beta.recover_station()
    retry_cli("post", realm, "recovered", "-c", "alpha")
    transfer_realm(realm, alpha.nodes[0], "alpha")
    retry_cli("post", realm, "returned", "-c", "alpha")

    cursor = client.run_step()
    logged_cursor = run_json("events", realm, "-c", "alpha")["events"][-1]["cursor"]
    return cursor == logged_cursor, f"the receipt has the cursor {cursor}, and its event {logged_cursor}"


run_case(run_scenario, "the receipt has the cursor of its event")
