"""Shares a task queue among agents of the three organizations that `realmlog dev up` starts."""

import asyncio
import os
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, aclosing, asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

import realmlog

CONTEXTS = ["alice@alpha", "bob@beta", "carol@gamma"]
WORKER_PATH = str(Path(__file__).with_name("worker.py"))


@dataclass
class Worker:
    """A worker.py process. `output_path` lists the keys of the tasks that it completed."""

    issuer: realmlog.Client
    credential: realmlog.Credential
    process: subprocess.Popen[bytes]
    output_path: Path


async def create_queue(owner: realmlog.Client, *guests: realmlog.Client) -> realmlog.Circle:
    realm = await owner.create_realm("queue")
    tasks = await realm.create_circle("tasks")
    for guest in guests:
        await owner.invite_member(guest.credential.identity, [tasks])
        head = await tasks.get_head()
        await guest.get_circle(realm.id).get_head(min_commit=head["commit_number"])
        # By id: anyone could invite the guest to another realm named "queue".
        await guest.accept_realm(realm.id)
    return tasks


async def start_worker(issuer: realmlog.Client, tasks: realmlog.Circle, path: Path) -> Worker:
    """Start a process whose key, saved at `path`, can only read `tasks` and write its records."""
    credential = await issuer.delegate_agent(
        path.stem, circles=[tasks], actions=["read", "record.put"]
    )
    credential.save(path)
    environment = os.environ | {
        "REALMLOG_ENDPOINTS": ",".join(issuer.connection.endpoints),
        "REALMLOG_CREDENTIAL": str(path),
    }
    command = [sys.executable, WORKER_PATH, f"{tasks.realm_id}/tasks"]
    output_path = path.with_suffix(".out")
    with output_path.open("w") as output:
        process = subprocess.Popen(command, env=environment, stdout=output)
    return Worker(issuer, credential, process, output_path)


@asynccontextmanager
async def run_queue(worker_count: int) -> AsyncIterator[tuple[realmlog.Circle, list[Worker]]]:
    async with AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        people = [await stack.enter_async_context(realmlog.connect(name)) for name in CONTEXTS]
        tasks = await create_queue(*people)
        workers = []
        for index in range(worker_count):
            issuer = people[index % len(people)]
            worker = await start_worker(issuer, tasks, directory / f"worker-{index}.json")
            stack.callback(worker.process.wait)
            stack.callback(worker.process.kill)
            workers.append(worker)
        yield tasks, workers


async def add_tasks(tasks: realmlog.Circle, indexes: range) -> None:
    await asyncio.gather(
        *(tasks.put_record(f"task-{index}", f"todo item {index}") for index in indexes)
    )


async def wait_for_results(tasks: realmlog.Circle, result_count: int) -> dict[str, str]:
    results = {}
    async with aclosing(tasks.watch_records()) as records:
        while len(results) < result_count:
            record = await anext(records)
            if record.value is not None and record.text.startswith("done "):
                results[record.key] = record.text
    return results


async def main() -> None:
    async with run_queue(worker_count=3) as (tasks, _):
        await add_tasks(tasks, range(12))
        for key, result in (await wait_for_results(tasks, 12)).items():
            print(f"{key}: {result}")


if __name__ == "__main__":
    asyncio.run(main())
