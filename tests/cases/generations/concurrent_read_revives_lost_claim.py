"""A claim that a recovery has lost must not release a later claim while its client also reads (QUEUE-2).

Two workers share a credential. A recovery loses the first one's claim, and the second then claims the task. The first
worker releases its claim with a delay, which needs the station's time. A proxy delays that response, and a concurrent
read of the same client learns of the recovery meanwhile. The control reads before the release.
"""

import time

from harness import (
    IS_CONTROL,
    FaultProxy,
    Organization,
    SteppedClient,
    build_python_command,
    build_typescript_command,
    create_realm,
    run_cli,
    run_comparison_case,
    run_json,
)

# The SDKs measure the station's time again after 10 s.
MAX_MEASUREMENT_AGE_SECONDS = 10
TIME_RESPONSE_DELAY_SECONDS = 2
PYTHON_SOURCE = f"""
    async def run_worker():
        async with realmlog.connect("proxied") as client:
            circle = await client.open_circle(sys.argv[1])
            task = await circle.claim_next("python/", hold=3600)
            print(json.dumps(task.key), flush=True)
            await asyncio.to_thread(sys.stdin.readline)
            read = asyncio.gather(circle.get_record("other"), return_exceptions=True)
            if {IS_CONTROL}:
                await read
            try:
                is_released = await circle.release_task(task, delay=0.001)
            except realmlog.RealmlogError:
                is_released = False
            print(json.dumps(is_released), flush=True)
    asyncio.run(run_worker())
"""
TYPESCRIPT_SOURCE = f"""
    const circle = await realmlog.connect("proxied").openCircle(process.argv[2]);
    const task = await circle.claimNext("typescript/", {{ holdMs: 3_600_000 }});
    console.log(JSON.stringify(task.key));
    await new Promise((resolve) => process.stdin.once("data", resolve));
    const read = circle.getRecord("other").catch(() => null);
    if ({str(IS_CONTROL).lower()}) await read;
    console.log(JSON.stringify(await circle.releaseTask(task, {{ delayMs: 1 }}).catch(() => false)));
    process.exit(0);
"""


def delay_time_request(path, body):
    if path.startswith("/v1/time"):
        time.sleep(TIME_RESPONSE_DELAY_SECONDS)


def run_scenario():
    alpha = Organization("alpha")
    realm = create_realm("project", "alpha")
    proxy = FaultProxy(alpha.nodes[0])
    run_cli("context", "add", "proxied", "--credential", "alpha.json", "--endpoint", proxy.url)
    commands = {
        "python": build_python_command(PYTHON_SOURCE, realm),
        "typescript": build_typescript_command(TYPESCRIPT_SOURCE, realm),
    }
    for name in commands:
        run_cli("record", "put", realm, f"{name}/1", "cat.png", "-c", "alpha")
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    workers = {name: SteppedClient(command, f"{name}.log") for name, command in commands.items()}
    assert [worker.read_result() for worker in workers.values()] == ["python/1", "typescript/1"]
    claim_time = time.monotonic()
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    time.sleep(max(0, claim_time + MAX_MEASUREMENT_AGE_SECONDS + 1 - time.monotonic()))
    proxy.select_fault = delay_time_request

    actual = {}
    for name, worker in workers.items():
        claim_arguments = ["task", "claim-next", realm, "--prefix", f"{name}/", "--hold", "1h", "-c", "alpha"]
        assert run_json(*claim_arguments)["attempt_count"] == 1
        is_released = worker.run_step()
        is_claimed_again = run_cli(*claim_arguments, check=False).returncode == 0
        actual[name] = {"lost_claim_releases": is_released, "third_worker_gets_held_task": is_claimed_again}
    expected = {"lost_claim_releases": False, "third_worker_gets_held_task": False}
    return dict.fromkeys(workers, expected), actual


run_comparison_case(run_scenario)
