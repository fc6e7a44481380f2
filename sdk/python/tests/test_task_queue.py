"""The example. REALMLOG_AGENT_COUNT and REALMLOG_TASK_COUNT set the size of the fault test."""

import asyncio
import os
import subprocess
import sys
from pathlib import Path

import coordinator
from support import kill_leader, read_log

ROOT = Path(__file__).parents[3]
AGENT_COUNT = int(os.getenv("REALMLOG_AGENT_COUNT", "6"))
TASK_COUNT = int(os.getenv("REALMLOG_TASK_COUNT", "400"))


def test_example_runs_and_matches_the_manual(federation):
    output = subprocess.check_output([sys.executable, coordinator.__file__], text=True)
    assert set(output.splitlines()) == {f"task-{index}: done ITEM {index}" for index in range(12)}
    source = (ROOT / "examples/task-queue/worker.py").read_text()
    assert len(source.splitlines()) <= 15
    assert source in (ROOT / "docs/sdks.md").read_text("utf-8")


async def wait_for_confirmations(worker, key_count):
    while len(worker.output_path.read_text().split()) < key_count:
        assert worker.process.poll() is None
        await asyncio.sleep(0.05)


async def test_each_task_completes_once_despite_leader_failure_and_revocation(federation):
    async with coordinator.run_queue(AGENT_COUNT) as (tasks, workers):
        revoked = workers[::5]
        indexes = range(TASK_COUNT)
        await coordinator.add_tasks(tasks, indexes[: TASK_COUNT // 2])
        await coordinator.wait_for_results(tasks, TASK_COUNT // 10)
        await asyncio.gather(
            *(worker.issuer.revoke_grant(worker.credential.grant_id) for worker in revoked)
        )
        with kill_leader():
            await coordinator.add_tasks(tasks, indexes[TASK_COUNT // 2 :])
            results = await coordinator.wait_for_results(tasks, TASK_COUNT)
        assert results == {f"task-{index}": f"done ITEM {index}" for index in range(TASK_COUNT)}

        puts = await read_log(tasks, "record.put")
        completions = [event for event in puts if event.text.startswith("done ")]
        assert sorted(event.key for event in completions) == sorted(results)
        agent_count = len({event.author["agent"] for event in completions})
        print(f"{agent_count} agents completed tasks; {len(puts) - 3 * TASK_COUNT} holds expired")
        for worker in workers:
            agent = worker.credential.grant["agent"]
            logged = [event.key for event in completions if event.author["agent"] == agent]
            if worker in revoked:
                assert await asyncio.to_thread(worker.process.wait) == 1
                # The outcome of its last write can be unknown to a revoked agent.
                assert worker.output_path.read_text().split() in (logged, logged[:-1])
            else:
                await wait_for_confirmations(worker, len(logged))
                assert worker.output_path.read_text().split() == logged
                assert worker.process.poll() is None
